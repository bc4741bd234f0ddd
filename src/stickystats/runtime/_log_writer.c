/* A thread that writes and syncs without the GIL, and reports each result through an eventfd.
 *
 * A Python thread takes the GIL four times per write, and each time it or the event loop sleeps.
 * See journal/write-roofline.md. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <errno.h>
#include <fcntl.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/eventfd.h>
#include <unistd.h>

#define NAME_BYTES 64
#define RETRY_ON_EINTR(call) \
    ({ long result; while ((result = (call)) < 0 && errno == EINTR) {} result; })

typedef struct {
    PyObject_HEAD
    int directory, completions; /* Descriptors that the caller owns. */
    sem_t requests;
    /* Set by `start_write` and cleared by the thread, which alone reads the next three meanwhile. */
    atomic_bool is_writing;
    char name[NAME_BYTES];
    long long offset;
    PyObject *data;
} LogWriter;

/* Return 0, or an errno. `*file` is the open file, if any, and `file_name` its name. */
static int write_and_sync(const LogWriter *self, int *file, char *file_name) {
    if (*file < 0 || strcmp(file_name, self->name) != 0) {
        if (*file >= 0)
            close(*file);
        file_name[0] = '\0';
        *file = RETRY_ON_EINTR(
            openat(self->directory, self->name, O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
        if (*file < 0 || RETRY_ON_EINTR(fsync(self->directory)) < 0)
            return errno;
        strcpy(file_name, self->name);
    }
    const char *data = PyBytes_AS_STRING(self->data);
    Py_ssize_t size_bytes = PyBytes_GET_SIZE(self->data);
    for (Py_ssize_t start = 0, written_bytes; start < size_bytes; start += written_bytes) {
        written_bytes = RETRY_ON_EINTR(
            pwrite(*file, data + start, size_bytes - start, self->offset + start));
        if (written_bytes < 0)
            return errno;
    }
    return RETRY_ON_EINTR(fdatasync(*file)) < 0 ? errno : 0;
}

static PyObject *serve_writes(LogWriter *self, PyObject *Py_UNUSED(arguments)) {
    Py_BEGIN_ALLOW_THREADS
    int file = -1;
    char file_name[NAME_BYTES] = "";
    while (RETRY_ON_EINTR(sem_wait(&self->requests)) == 0 && self->is_writing) {
        int error = write_and_sync(self, &file, file_name);
        self->is_writing = 0;
        eventfd_write(self->completions, 1 + error);
    }
    if (file >= 0)
        close(file);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *start_write(LogWriter *self, PyObject *arguments) {
    const char *name;
    long long offset;
    PyObject *data;
    if (!PyArg_ParseTuple(arguments, "sLS", &name, &offset, &data))
        return NULL;
    if (strlen(name) >= NAME_BYTES)
        return PyErr_Format(PyExc_ValueError, "name %s has %d bytes or more", name, NAME_BYTES);
    if (self->is_writing)
        return PyErr_Format(PyExc_RuntimeError, "a write to %s is in progress", self->name);
    strcpy(self->name, name);
    self->offset = offset;
    Py_XSETREF(self->data, Py_NewRef(data));
    self->is_writing = 1;
    sem_post(&self->requests);
    Py_RETURN_NONE;
}

static PyObject *stop_serving(LogWriter *self, PyObject *Py_UNUSED(arguments)) {
    sem_post(&self->requests);
    Py_RETURN_NONE;
}

static PyObject *create_writer(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(names)) {
    int directory, completions;
    if (!PyArg_ParseTuple(arguments, "ii", &directory, &completions))
        return NULL;
    LogWriter *self = (LogWriter *)type->tp_alloc(type, 0);
    if (self) {
        self->directory = directory;
        self->completions = completions;
        sem_init(&self->requests, 0, 0);
    }
    return (PyObject *)self;
}

static void destroy_writer(LogWriter *self) {
    sem_destroy(&self->requests);
    Py_XDECREF(self->data);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {
    {"serve_writes", (PyCFunction)serve_writes, METH_NOARGS, NULL},
    {"start_write", (PyCFunction)start_write, METH_VARARGS, NULL},
    {"stop_serving", (PyCFunction)stop_serving, METH_NOARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyTypeObject writer_type = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "stickystats.runtime._log_writer.LogWriter",
    .tp_basicsize = sizeof(LogWriter),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = create_writer,
    .tp_dealloc = (destructor)destroy_writer,
    .tp_methods = methods,
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_log_writer", .m_size = -1};

PyMODINIT_FUNC PyInit__log_writer(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &writer_type) < 0)
        Py_CLEAR(module);
    return module;
}
