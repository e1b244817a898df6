// Adds up what the nodes write, and their syncs, by kind of file. run.py reads the sums.
//   gcc -O2 -shared -fPIC written.c -o written.so
// WRITTEN names a file of 4 KiB that all processes map: for each kind its bytes, its zeros of padding, its syncs and their ns.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <linux/fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

// The first kind whose two texts are both in the path. run.py has their names, in this order.
static const char *KINDS[][2] = {
    {"/click-", "/log/"}, {"/ledger-", "/log/"}, {"/control", "/log/"}, {"/click-", "/once/"}, {"/attempts-", ""},
    {"/verdicts-", ""},   {".locator", ""},      {"/histories-", ""},   {"/outbox-", ""},      {"/checkpoint", ""},
    {"/ledger-", ""},     {".marks", ""},        {"/derived-", ""},    {"", ""}};
int open(const char *, int, int);
static unsigned char kinds[65536];
static long (*sums)[4];

__attribute__((constructor)) static void begin(void) {
    sums = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("WRITTEN"), O_RDWR | O_CLOEXEC, 0), 0);
}

static int kind_of(const char *path) {
    if (!(path = strstr(path, "/node-"))) return 0;
    int kind = 0;
    while (!strstr(path, KINDS[kind][0]) || !strstr(path, KINDS[kind][1])) kind++;
    return kind + 1;
}

static long now_ns(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000000 + t.tv_nsec;
}

// A log's write ends with a filler of zeros among the sectors' trailers, or with zeros ahead.
static long padding(const char *bytes, long size) {
    static const char zeros[16];
    long found = 0;
    for (long at = size - 16; at >= 0 && (at >= size - 4096 || found + 512 >= size - at); at -= 16)
        found += memcmp(bytes + at, zeros, 16) ? 0 : 16;
    return found;
}

#define KIND kinds[fd & 65535]
#define ADD(field, amount) if (KIND) __atomic_add_fetch(&sums[KIND - 1][field], amount, __ATOMIC_RELAXED)
#define WRAP(type, name, parameters, arguments, before, after) \
    type name parameters {                                     \
        static type (*real) parameters;                        \
        if (!real) real = dlsym(RTLD_NEXT, #name);             \
        before;                                                \
        type result = real arguments;                          \
        after;                                                 \
        return result;                                         \
    }
#define OPENED if (result >= 0) kinds[result & 65535] = kind_of(p)
#define WROTE if (result > 0) { ADD(0, result); if (KIND <= 3) ADD(1, padding(b, result)); }
#define SYNCED ADD(2, 1); ADD(3, now_ns() - began)

WRAP(int, open, (const char *p, int flags, int mode), (p, flags, mode), , OPENED)
WRAP(int, open64, (const char *p, int flags, int mode), (p, flags, mode), , OPENED)
WRAP(int, close, (int fd), (fd), KIND = 0, )
WRAP(int, closedir, (DIR *d), (d), int fd = dirfd(d); KIND = 0, )
WRAP(long, write, (int fd, const void *b, size_t n), (fd, b, n), , WROTE)
WRAP(long, pwrite64, (int fd, const void *b, size_t n, long at), (fd, b, n, at), , WROTE)
WRAP(int, fsync, (int fd), (fd), long began = now_ns(), SYNCED)
WRAP(int, fdatasync, (int fd), (fd), long began = now_ns(), SYNCED)
