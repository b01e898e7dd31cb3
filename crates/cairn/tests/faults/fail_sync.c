// Preloaded into a node. While the symbolic link that FAILING_PREFIX_LINK names exists, a sync of any file whose path
// starts with the link's target fails with EIO. If SYNC_DELAY_S is set, it succeeds after that time instead.

#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_unless_failing(long system_call, int descriptor) {
    char prefix[PATH_MAX], path[PATH_MAX], descriptor_link[32];
    snprintf(descriptor_link, sizeof descriptor_link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(getenv("FAILING_PREFIX_LINK"), prefix, sizeof prefix);
    if (length > 0 && readlink(descriptor_link, path, sizeof path) >= length && memcmp(path, prefix, length) == 0) {
        const char *delay_s = getenv("SYNC_DELAY_S");
        if (!delay_s) {
            errno = EIO;
            return -1;
        }
        sleep(atoi(delay_s));
    }
    return syscall(system_call, descriptor);
}

int fsync(int descriptor) { return sync_unless_failing(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_unless_failing(SYS_fdatasync, descriptor); }
