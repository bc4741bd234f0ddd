/* Moves the objects that a process creates while it starts, such as its modules, into huge pages.
 *
 * A replica wakes up with a cold TLB, and in a virtual machine a miss costs as much as two cache
 * misses. Python maps each arena separately, and one is too small for a huge page.
 * See journal/wakeup-cost.md. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <stdint.h>
#include <sys/mman.h>
#include <unistd.h>

#ifndef MADV_COLLAPSE
#define MADV_COLLAPSE 25 /* Linux 6.1 and later. */
#endif
#define ARENA_BYTES ((uintptr_t)1 << 20) /* The allocator also serves smaller chunks of frames. */
#define HUGE_PAGE_BYTES ((uintptr_t)2 << 20)
#define MAX_RANGE_BYTES ((uintptr_t)32 << 20)

static PyObjectArenaAllocator default_allocator;
static uintptr_t first_arena, next_arena, heap_start;

static uintptr_t round_up_address(uintptr_t address) {
    return address + -address % HUGE_PAGE_BYTES;
}

static void *allocate_arena(void *context, size_t size_bytes) {
    if (size_bytes != ARENA_BYTES || next_arena == first_arena + MAX_RANGE_BYTES)
        return default_allocator.alloc(context, size_bytes);
    next_arena += ARENA_BYTES;
    return (void *)(next_arena - ARENA_BYTES);
}

static PyObject *reserve_arenas(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(arguments)) {
    if (first_arena)
        Py_RETURN_NONE;
    void *region = mmap(NULL, MAX_RANGE_BYTES + HUGE_PAGE_BYTES, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (region == MAP_FAILED)
        return PyErr_NoMemory();
    first_arena = next_arena = round_up_address((uintptr_t)region);
    heap_start = round_up_address((uintptr_t)sbrk(0));
    PyObject_GetArenaAllocator(&default_allocator);
    /* The default `free` is `munmap`, which releases a part of the region like any other arena. */
    PyObjectArenaAllocator allocator = default_allocator;
    allocator.alloc = allocate_arena;
    PyObject_SetArenaAllocator(&allocator);
    Py_RETURN_NONE;
}

/* One call per page, because a call fails at the first arena that has been freed. */
static void collapse_range(uintptr_t start, uintptr_t end) {
    end = Py_MIN(end, start + MAX_RANGE_BYTES);
    for (; start + HUGE_PAGE_BYTES <= end; start += HUGE_PAGE_BYTES)
        madvise((void *)start, HUGE_PAGE_BYTES, MADV_COLLAPSE);
}

static PyObject *collapse_pages(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(arguments)) {
    if (first_arena) {
        collapse_range(first_arena, round_up_address(next_arena));
        collapse_range(heap_start, (uintptr_t)sbrk(0));
    }
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"reserve_arenas", reserve_arenas, METH_NOARGS, NULL},
    {"collapse_pages", collapse_pages, METH_NOARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "_huge_pages", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__huge_pages(void) { return PyModule_Create(&definition); }
