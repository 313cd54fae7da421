// Preloaded into a founding, this lists the inode of each file that it syncs in the file `synced`, and kills it just
// before or just after the rename that publishes its folder, as $CRASH says. See founding_crashes.rs.

#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    struct stat status;
    int list = open("synced", O_WRONLY | O_CREAT | O_APPEND, 0644);
    if (list < 0 || fstat(file, &status) != 0) abort();
    dprintf(list, "%llu\n", (unsigned long long)status.st_ino);
    close(list);
    return syscall(SYS_fsync, file);
}

int rename(const char *from, const char *to) {
    const char *crash = strcmp(to, "net") == 0 ? getenv("CRASH") : "never";
    if (strcmp(crash, "before") == 0) raise(SIGKILL);
    int result = renameat(AT_FDCWD, from, AT_FDCWD, to);
    if (strcmp(crash, "after") == 0) raise(SIGKILL);
    return result;
}
