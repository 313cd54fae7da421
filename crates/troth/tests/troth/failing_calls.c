// Preloaded into a command, this counts its calls that change files, and has the one numbered FAIL_AT go wrong.
// FAIL_WITH is the error number, or 0 to kill the process. A full disk stays full. See failing_calls.rs.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static int calls;

static int fails(int needs_room) {
    int call = __atomic_fetch_add(&calls, 1, __ATOMIC_RELAXED);
    int at = atoi(getenv("FAIL_AT")), error = atoi(getenv("FAIL_WITH"));
    if (call == at && !error) kill(getpid(), SIGKILL);
    return (error == ENOSPC ? call >= at && needs_room : call == at) && (errno = error);
}

static int is_file(int file) {
    struct stat status;
    return file > 2 && !fstat(file, &status) && S_ISREG(status.st_mode);
}

__attribute__((destructor)) static void report(void) { fprintf(stderr, "calls: %d\n", calls); }

#define WRAP(type, name, parameters, arguments, has_failed) \
    type name parameters { return (has_failed) ? -1 : ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))arguments; }

WRAP(int, fsync, (int file), (file), fails(0))
WRAP(int, fdatasync, (int file), (file), fails(0))
WRAP(int, rename, (const char *from, const char *to), (from, to), fails(0))
WRAP(int, unlink, (const char *path), (path), fails(0))
WRAP(int, unlinkat, (int folder, const char *path, int flags), (folder, path, flags), fails(0))
WRAP(int, mkdir, (const char *path, mode_t mode), (path, mode), fails(1))
WRAP(int, ftruncate64, (int file, off64_t length), (file, length), fails(0))
WRAP(ssize_t, write, (int file, const void *bytes, size_t length), (file, bytes, length), is_file(file) && fails(1))
WRAP(ssize_t, pwrite64, (int file, const void *bytes, size_t length, off64_t at), (file, bytes, length, at), fails(1))
WRAP(ssize_t, pwritev2, (int file, const struct iovec *parts, int count, off_t at, int flags),
     (file, parts, count, at, flags), fails(1))
WRAP(ssize_t, copy_file_range, (int from, off64_t *from_at, int to, off64_t *to_at, size_t length, unsigned flags),
     (from, from_at, to, to_at, length, flags), fails(1))
