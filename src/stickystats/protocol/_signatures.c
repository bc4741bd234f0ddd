/* Runs a batch of Ed25519 checks on native threads, which never take the GIL. The checks themselves
 * are libsodium's: the caller passes the address of crypto_sign_open. See journal/assembly.md. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>

#define SIGNED_SIZE_BYTES 96 /* A signature, then the 32-byte message. */
#define KEY_SIZE_BYTES 32
#define ITEM_SIZE_BYTES (SIGNED_SIZE_BYTES + KEY_SIZE_BYTES)
#define STACK_SIZE_BYTES (256 * 1024)
#define CAPSULE_NAME "stickystats.protocol._signatures.batch"

typedef int (*OpenFunction)(unsigned char *message, unsigned long long *message_size,
                            const unsigned char *signed_message, unsigned long long signed_size,
                            const unsigned char *public_key);

/* The extra threads are detached, so that one which the scheduler starts late delays nothing.
 * The batch is therefore a copy of its input, and its last owner frees it. */
typedef struct {
    OpenFunction open_signed_message;
    atomic_size_t owner_count, next_index, finished_count;
    pthread_mutex_t mutex;
    pthread_cond_t completion;
    size_t item_count;
    unsigned char *is_valid; /* One flag per item, after `items`. */
    unsigned char items[];
} Batch;

static void release_batch(Batch *batch) {
    if (atomic_fetch_sub(&batch->owner_count, 1) > 1) return;
    pthread_mutex_destroy(&batch->mutex);
    pthread_cond_destroy(&batch->completion);
    free(batch);
}

static void check_remaining_items(Batch *batch) {
    size_t index;
    while ((index = atomic_fetch_add(&batch->next_index, 1)) < batch->item_count) {
        const unsigned char *item = batch->items + index * ITEM_SIZE_BYTES;
        unsigned char message[SIGNED_SIZE_BYTES];
        unsigned long long message_size;
        batch->is_valid[index] = 0 == batch->open_signed_message(message, &message_size, item,
                                                                 SIGNED_SIZE_BYTES,
                                                                 item + SIGNED_SIZE_BYTES);
        if (atomic_fetch_add(&batch->finished_count, 1) + 1 == batch->item_count) {
            pthread_mutex_lock(&batch->mutex);
            pthread_cond_broadcast(&batch->completion);
            pthread_mutex_unlock(&batch->mutex);
        }
    }
}

static void *run_thread(void *batch) {
    check_remaining_items(batch);
    release_batch(batch);
    return NULL;
}

/* If a thread cannot be created, `finish_batch` does its share. */
static void start_threads(Batch *batch, int thread_count) {
    pthread_attr_t attributes;
    if (thread_count <= 0 || pthread_attr_init(&attributes) != 0) return;
    pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
    pthread_attr_setstacksize(&attributes, STACK_SIZE_BYTES);
    for (int index = 0; index < thread_count; index++) {
        pthread_t thread;
        atomic_fetch_add(&batch->owner_count, 1);
        if (pthread_create(&thread, &attributes, run_thread, batch) != 0) {
            atomic_fetch_sub(&batch->owner_count, 1);
            break;
        }
    }
    pthread_attr_destroy(&attributes);
}

static void destroy_capsule(PyObject *capsule) {
    release_batch(PyCapsule_GetPointer(capsule, CAPSULE_NAME));
}

static PyObject *start_batch(PyObject *Py_UNUSED(module), PyObject *arguments) {
    unsigned long long address;
    const char *items;
    Py_ssize_t size_bytes;
    int thread_count;
    if (!PyArg_ParseTuple(arguments, "Ky#i", &address, &items, &size_bytes, &thread_count)) {
        return NULL;
    }
    if (size_bytes % ITEM_SIZE_BYTES) {
        return PyErr_Format(PyExc_ValueError, "items has %zd bytes, expected a multiple of %d",
                            size_bytes, ITEM_SIZE_BYTES);
    }
    size_t item_count = size_bytes / ITEM_SIZE_BYTES;
    Batch *batch = calloc(1, sizeof(Batch) + size_bytes + item_count);
    if (batch == NULL) return PyErr_NoMemory();
    *batch = (Batch){.open_signed_message = (OpenFunction)(uintptr_t)address,
                     .owner_count = 1,
                     .mutex = PTHREAD_MUTEX_INITIALIZER,
                     .completion = PTHREAD_COND_INITIALIZER,
                     .item_count = item_count,
                     .is_valid = batch->items + size_bytes};
    memcpy(batch->items, items, size_bytes);
    PyObject *capsule = PyCapsule_New(batch, CAPSULE_NAME, destroy_capsule);
    if (capsule == NULL) {
        release_batch(batch);
    } else {
        start_threads(batch, thread_count);
    }
    return capsule;
}

static PyObject *finish_batch(PyObject *Py_UNUSED(module), PyObject *capsule) {
    Batch *batch = PyCapsule_GetPointer(capsule, CAPSULE_NAME);
    if (batch == NULL) return NULL;
    Py_BEGIN_ALLOW_THREADS
    check_remaining_items(batch);
    pthread_mutex_lock(&batch->mutex);
    while (atomic_load(&batch->finished_count) < batch->item_count) {
        pthread_cond_wait(&batch->completion, &batch->mutex);
    }
    pthread_mutex_unlock(&batch->mutex);
    Py_END_ALLOW_THREADS
    return PyBytes_FromStringAndSize((const char *)batch->is_valid, batch->item_count);
}

static PyMethodDef methods[] = {
    {"start_batch", start_batch, METH_VARARGS, "Start checking signatures; see _signatures.pyi."},
    {"finish_batch", finish_batch, METH_O, "Return the results; see _signatures.pyi."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "_signatures", .m_size = 0, .m_methods = methods};

PyMODINIT_FUNC PyInit__signatures(void) { return PyModuleDef_Init(&definition); }
