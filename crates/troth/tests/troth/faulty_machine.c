// Preloaded into one server, this gives it a wrong wall clock or a failing disk, and leaves the real machine alone.
// The test changes the faults through a file that both processes share. See faulty_machine.rs.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct faults {
    int64_t clock_ahead_ms;
    // The error number with which the next such call on a file of the block log fails, or 0.
    int64_t read_error, write_error, sync_error;
    // How many such calls succeed first.
    int64_t calls_spared;
    // While this is not 0, a sync of the state does not return.
    int64_t saves_hang;
    // Time that only the wall clock and CLOCK_BOOTTIME have counted.
    int64_t suspended_ms;
    // While this is not 0, every read of the state fails.
    int64_t state_is_unreadable;
    // While this is not 0, a listing of a folder in `data` does not return.
    int64_t listings_hang;
    // While this is not 0, the file `meminfo` stands in for /proc/meminfo.
    int64_t has_other_memory;
    // While this is not 0, every disk seems to have so many bytes free.
    int64_t free_disk_bytes;
};

static struct faults none, *faults = &none;

__attribute__((constructor)) static void share_faults(void) {
    int file = open(getenv("FAULTS"), O_RDWR);
    faults = mmap(NULL, sizeof *faults, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (faults == MAP_FAILED) abort();
    close(file);
}

// The C library's own function of this name.
#define REAL(name) ({ static __typeof__(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_BOOTTIME)) {
        int64_t ahead_ms = __atomic_load_n(&faults->suspended_ms, __ATOMIC_RELAXED);
        if (clock != CLOCK_BOOTTIME) ahead_ms += __atomic_load_n(&faults->clock_ahead_ms, __ATOMIC_RELAXED);
        int64_t ns = time->tv_sec * 1000000000 + time->tv_nsec + ahead_ms * 1000000;
        *time = (struct timespec){ns / 1000000000, ns % 1000000000};
    }
    return result;
}

static int is_in(const char *folder, int file) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) >= 0 && strstr(path, folder);
}

// A fault strikes once. So a second try would succeed, as it does on Linux after a sync has lost data.
static int fails(int64_t *error, int file) {
    if (!__atomic_load_n(error, __ATOMIC_RELAXED) || !is_in("/data/log/", file)) return 0;
    if (__atomic_fetch_sub(&faults->calls_spared, 1, __ATOMIC_RELAXED) > 0) return 0;
    return errno = __atomic_exchange_n(error, 0, __ATOMIC_RELAXED);
}

// The store first tries each read by a system call that passes the C library by. This makes that one fail too.
int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    if (__atomic_load_n(&faults->state_is_unreadable, __ATOMIC_RELAXED) && strstr(path, "/data/state/segments")) {
        flags = (flags & ~O_ACCMODE) | O_WRONLY;
    }
    if (__atomic_load_n(&faults->has_other_memory, __ATOMIC_RELAXED) && !strcmp(path, "/proc/meminfo")) path = "meminfo";
    return REAL(open64)(path, flags, mode);
}

ssize_t pread64(int file, void *bytes, size_t length, off64_t offset) {
    if (__atomic_load_n(&faults->state_is_unreadable, __ATOMIC_RELAXED) && is_in("/data/state/", file)) {
        errno = EIO;
        return -1;
    }
    return fails(&faults->read_error, file) ? -1 : REAL(pread64)(file, bytes, length, offset);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    return fails(&faults->write_error, file) ? -1 : REAL(pwrite64)(file, bytes, length, offset);
}

ssize_t pwritev2(int file, const struct iovec *parts, int count, off_t offset, int flags) {
    return fails(&faults->write_error, file) ? -1 : REAL(pwritev2)(file, parts, count, offset, flags);
}

int fdatasync(int file) {
    while (__atomic_load_n(&faults->saves_hang, __ATOMIC_RELAXED) && is_in("/data/state/", file)) usleep(10000);
    return fails(&faults->sync_error, file) ? -1 : REAL(fdatasync)(file);
}

DIR *opendir(const char *path) {
    while (__atomic_load_n(&faults->listings_hang, __ATOMIC_RELAXED) && strstr(path, "/data/")) usleep(10000);
    return REAL(opendir)(path);
}

int statvfs(const char *path, struct statvfs *disk) {
    int result = REAL(statvfs)(path, disk);
    int64_t bytes = __atomic_load_n(&faults->free_disk_bytes, __ATOMIC_RELAXED);
    if (result == 0 && bytes) disk->f_bavail = bytes / disk->f_frsize;
    return result;
}
