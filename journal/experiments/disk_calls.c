// Records each call on a node's files, for disk_calls.py. See ../measurements/disk-roofline.md.
//   gcc -O2 -shared -fPIC disk_calls.c -o disk_calls.so
//   LD_PRELOAD=$PWD/disk_calls.so DISK_CALLS=/dev/shm/calls ./clickledger bench ...
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#define FILES 65536
static char paths[FILES][192];
static FILE *out;

static long now_us(void) {
    struct timespec t;
    clock_gettime(CLOCK_REALTIME, &t);
    return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}

__attribute__((constructor)) static void begin(void) {
    out = fopen(getenv("DISK_CALLS"), "ae");
    setlinebuf(out);
}

static const char *of_node(const char *path) {
    const char *part = strstr(path, "/node-");
    return part ? part + 1 : "";
}

#define WRAP(type, name, parameters, arguments, path, after)                                        \
    type name parameters {                                                                          \
        static type (*real) parameters;                                                             \
        if (!real) real = dlsym(RTLD_NEXT, #name);                                                  \
        char file[192];                                                                             \
        snprintf(file, sizeof file, "%s", path);                                                    \
        if (!*file) return real arguments;                                                          \
        long began_us = now_us();                                                                   \
        type result = real arguments;                                                               \
        int error = errno;                                                                          \
        fprintf(out, "%ld %ld %s %ld %s\n", began_us, now_us() - began_us, #name, (long) result, file); \
        after;                                                                                      \
        errno = error;                                                                              \
        return result;                                                                              \
    }

#define OPEN paths[fd & (FILES - 1)]
#define NOTE if (result >= 0) strcpy(paths[result & (FILES - 1)], file)

WRAP(int, open, (const char *p, int flags, int mode), (p, flags, mode), of_node(p), NOTE)
WRAP(int, open64, (const char *p, int flags, int mode), (p, flags, mode), of_node(p), NOTE)
WRAP(int, close, (int fd), ((*OPEN = 0, fd)), OPEN, )
WRAP(long, write, (int fd, const void *b, size_t n), (fd, b, n), OPEN, )
WRAP(long, pwrite64, (int fd, const void *b, size_t n, long at), (fd, b, n, at), OPEN, )
WRAP(int, fsync, (int fd), (fd), OPEN, )
WRAP(int, fdatasync, (int fd), (fd), OPEN, )
WRAP(int, ftruncate64, (int fd, long n), (fd, n), OPEN, )
WRAP(int, unlink, (const char *p), (p), of_node(p), )
WRAP(int, rename, (const char *p, const char *to), (p, to), of_node(p), )
