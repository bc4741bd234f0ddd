/* Preloaded by system_call_faults.py. Fails a numbered call on the files below one directory. */

#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { ONCE, PERSISTENT, KILLED }; /* As `MODES`. */

static char directory[PATH_MAX];
static int failing_index, mode, report_descriptor;
static pid_t target_pid; /* Its child processes get no faults. */
static atomic_int call_count;

void set_fault(const char *path, int call_index, int mode_index, int descriptor) {
    snprintf(directory, sizeof directory, "%s", path);
    failing_index = call_index;
    mode = mode_index;
    report_descriptor = descriptor;
    target_pid = getpid();
}

static int inject_path_fault(const char *call, const char *path) {
    if (getpid() != target_pid || strncmp(path, directory, strlen(directory)) != 0)
        return 0;
    int index = call_count++;
    if (index < failing_index || (index > failing_index && mode == ONCE))
        return 0;
    if (index == failing_index)
        dprintf(report_descriptor, "%s %s", call, path);
    if (mode == KILLED)
        raise(SIGKILL);
    errno = EIO;
    return 1;
}

static int inject_descriptor_fault(const char *call, int descriptor) {
    char link[64], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return target_pid && readlink(link, path, sizeof path - 1) > 0 && inject_path_fault(call, path);
}

#define WRAP_CALL(type, name, inject_fault, parameters, ...)                  \
    type name parameters {                                                    \
        __typeof__(name) *original = dlsym(RTLD_NEXT, #name);                 \
        return inject_fault(#name, file) ? -1 : original(file, ##__VA_ARGS__); \
    }
#define WRAP_TRANSFER(name, buffer_type) \
    WRAP_CALL(ssize_t, name, inject_descriptor_fault, (int file, buffer_type data, size_t size), \
              data, size)
#define WRAP_POSITIONED_TRANSFER(name, buffer_type)   \
    WRAP_CALL(ssize_t, name, inject_descriptor_fault, \
              (int file, buffer_type data, size_t size, off_t offset), data, size, offset)

WRAP_TRANSFER(read, void *)
WRAP_TRANSFER(write, const void *)
WRAP_POSITIONED_TRANSFER(pread, void *)
WRAP_POSITIONED_TRANSFER(pread64, void *)
WRAP_POSITIONED_TRANSFER(pwrite, const void *)
WRAP_POSITIONED_TRANSFER(pwrite64, const void *)
WRAP_CALL(int, ftruncate64, inject_descriptor_fault, (int file, off_t size), size)
WRAP_CALL(int, truncate64, inject_path_fault, (const char *file, off_t size), size)
WRAP_CALL(int, rename, inject_path_fault, (const char *file, const char *target), target)
WRAP_CALL(int, unlink, inject_path_fault, (const char *file))

/* The page cache outlives a killed process, so a successful sync can do nothing. */
int fsync(int file) { return -inject_descriptor_fault("fsync", file); }
int fdatasync(int file) { return -inject_descriptor_fault("fdatasync", file); }
