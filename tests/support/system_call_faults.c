/* Preloaded by system_call_faults.py. Fails a numbered call on the files below one directory. */

#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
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

/* A repeated stat or opendir of a path fails only with FAIL_REPEATED_STATS, which takes longer. */
static int is_skipped_stat(const char *call, const char *path) {
    static atomic_bool is_seen[1 << 20];
    if (!(strstr(call, "stat") || strstr(call, "opendir")) || getenv("FAIL_REPEATED_STATS"))
        return 0;
    unsigned hash = call[0];
    while (*path)
        hash = 31 * hash + *path++;
    return atomic_exchange(&is_seen[hash % (sizeof is_seen / sizeof *is_seen)], 1);
}

static int inject_path_fault(const char *call, const char *path) {
    if (getpid() != target_pid || strncmp(path, directory, strlen(directory)) != 0)
        return 0;
    if (call_count <= failing_index && is_skipped_stat(call, path))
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

/* `name` is relative to `descriptor`, as in openat(). An empty one means the descriptor's file. */
static int inject_relative_fault(const char *call, int descriptor, const char *name) {
    char link[64], parent[PATH_MAX] = "", path[2 * PATH_MAX];
    if (!target_pid || name[0] == '/')
        return inject_path_fault(call, name);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, parent, sizeof parent - 1) < 0)
        return 0;
    snprintf(path, sizeof path, "%s%s%s", parent, name[0] ? "/" : "", name);
    return inject_path_fault(call, path);
}

static int inject_descriptor_fault(const char *call, int descriptor) {
    return inject_relative_fault(call, descriptor, "");
}

#define GET_ORIGINAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))
#define WRAP_CALL(type, name, inject_fault, parameters, ...)                             \
    type name parameters {                                                               \
        return inject_fault(#name, file) ? -1 : GET_ORIGINAL(name)(file, ##__VA_ARGS__); \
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
WRAP_CALL(int, mkdir, inject_path_fault, (const char *file, mode_t permissions), permissions)
WRAP_CALL(int, stat64, inject_path_fault, (const char *file, struct stat64 *status), status)
WRAP_CALL(int, lstat64, inject_path_fault, (const char *file, struct stat64 *status), status)
WRAP_CALL(int, fstat64, inject_descriptor_fault, (int file, struct stat64 *status), status)

int fstatat64(int parent, const char *file, struct stat64 *status, int flags) {
    if (inject_relative_fault("fstatat64", parent, file))
        return -1;
    return GET_ORIGINAL(fstatat64)(parent, file, status, flags);
}

#define WRAP_OPEN(name, parent, ...)                                      \
    int name(__VA_ARGS__, int flags, ...) {                               \
        va_list arguments;                                                \
        va_start(arguments, flags);                                       \
        int is_new = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE; \
        mode_t permissions = is_new ? va_arg(arguments, mode_t) : 0;      \
        va_end(arguments);                                                \
        if (inject_relative_fault(#name, parent, file))                   \
            return -1;                                                    \
        return GET_ORIGINAL(openat64)(parent, file, flags, permissions);  \
    }

WRAP_OPEN(open, AT_FDCWD, const char *file)
WRAP_OPEN(open64, AT_FDCWD, const char *file)
WRAP_OPEN(openat64, parent, int parent, const char *file)

FILE *fopen64(const char *file, const char *flags) {
    return inject_path_fault("fopen64", file) ? NULL : GET_ORIGINAL(fopen64)(file, flags);
}

DIR *opendir(const char *file) {
    return inject_path_fault("opendir", file) ? NULL : GET_ORIGINAL(opendir)(file);
}

/* The page cache outlives a killed process, so a successful sync can do nothing. */
int fsync(int file) { return -inject_descriptor_fault("fsync", file); }
int fdatasync(int file) { return -inject_descriptor_fault("fdatasync", file); }
