/* Writes to many sockets at once, on native threads. See journal/release-latency.md. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <pthread.h>
#include <sys/socket.h>

#define STACK_SIZE_BYTES (256 * 1024)

typedef struct {
    int descriptor;
    const char *data;
    Py_ssize_t size_bytes, sent_bytes;
} Write;

/* The caller keeps the GIL, so there is one batch at a time, and its buffers stay alive. */
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t batch_started = PTHREAD_COND_INITIALIZER;
static pthread_cond_t batch_finished = PTHREAD_COND_INITIALIZER;
static Write *writes;
static Py_ssize_t write_count, next_index, finished_count;
static int started_helper_count;

/* Called, and returns, with the mutex held. */
static void send_remaining(void) {
    while (next_index < write_count) {
        Write *item = &writes[next_index++];
        pthread_mutex_unlock(&mutex);
        ssize_t sent_bytes =
            send(item->descriptor, item->data, item->size_bytes, MSG_DONTWAIT | MSG_NOSIGNAL);
        item->sent_bytes = sent_bytes < 0 ? 0 : sent_bytes;
        pthread_mutex_lock(&mutex);
        if (++finished_count == write_count) pthread_cond_signal(&batch_finished);
    }
}

static void *run_helper(void *Py_UNUSED(argument)) {
    pthread_mutex_lock(&mutex);
    for (;;) {
        send_remaining();
        pthread_cond_wait(&batch_started, &mutex);
    }
    return NULL;
}

/* If a thread cannot be created, the caller does its share. */
static void start_helpers(int helper_count) {
    pthread_attr_t attributes;
    pthread_t thread;
    if (started_helper_count >= helper_count || pthread_attr_init(&attributes) != 0) return;
    pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
    pthread_attr_setstacksize(&attributes, STACK_SIZE_BYTES);
    while (started_helper_count < helper_count &&
           pthread_create(&thread, &attributes, run_helper, NULL) == 0) {
        started_helper_count++;
    }
    pthread_attr_destroy(&attributes);
}

static void send_batch(Write *batch, Py_ssize_t count) {
    pthread_mutex_lock(&mutex);
    writes = batch;
    write_count = count;
    next_index = finished_count = 0;
    pthread_mutex_unlock(&mutex);
    pthread_cond_broadcast(&batch_started);
    pthread_mutex_lock(&mutex);
    send_remaining();
    while (finished_count < write_count) pthread_cond_wait(&batch_finished, &mutex);
    pthread_mutex_unlock(&mutex);
}

static PyObject *send_buffers(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *items, *results = NULL;
    int helper_count;
    if (!PyArg_ParseTuple(arguments, "O!i", &PyTuple_Type, &items, &helper_count)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(items);
    Write *batch = PyMem_New(Write, count);
    if (batch == NULL) return PyErr_NoMemory();
    for (Py_ssize_t index = 0; index < count; index++) {
        Write *item = &batch[index];
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(items, index), "iy#", &item->descriptor, &item->data,
                              &item->size_bytes)) {
            goto finish;
        }
    }
    start_helpers(helper_count);
    send_batch(batch, count);
    results = PyList_New(count);
    for (Py_ssize_t index = 0; results != NULL && index < count; index++) {
        PyObject *sent_bytes = PyLong_FromSsize_t(batch[index].sent_bytes);
        PyList_SET_ITEM(results, index, sent_bytes);
        if (sent_bytes == NULL) Py_CLEAR(results);
    }
finish:
    PyMem_Free(batch);
    return results;
}

static PyMethodDef methods[] = {
    {"send_buffers", send_buffers, METH_VARARGS, "Write to sockets; see _sockets.pyi."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "_sockets", .m_size = 0, .m_methods = methods};

PyMODINIT_FUNC PyInit__sockets(void) { return PyModuleDef_Init(&definition); }
