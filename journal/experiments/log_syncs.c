// Times writers in a log's pattern. See ../decisions/recycled-logs.md.
//   gcc -O2 -pthread log_syncs.c -o log_syncs
//   ./log_syncs FOLDER fresh|recycled direct|dsync|buffered FILE_MIB WRITE_KIB WRITERS PAUSE_US SECONDS
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static int recycled, flags, folder, kept, pause_us;
static long file_bytes, write_bytes;
static double end_s, took_ms[1 << 22];
static atomic_int syncs;
static char *bytes;

static double now_s(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static char *name(long writer, int number) {
    char *text;
    assert(asprintf(&text, "log-%ld-%d", writer, number) > 0);
    return text;
}

static void *delete(void *doomed) {
    unlinkat(folder, doomed, 0);
    fsync(folder);
    return 0;
}

static void *write_log(void *id) {
    int number = kept;
    for (; now_s(CLOCK_MONOTONIC) < end_s; number++) {
        double began_s = now_s(CLOCK_MONOTONIC);
        int file = openat(folder, name((long) id, recycled ? number % kept : number), flags | O_CREAT, 0600);
        if (!recycled) {
            pthread_t deleter;
            fsync(folder);
            pthread_create(&deleter, 0, delete, name((long) id, number - kept));
            pthread_detach(deleter);
        }
        for (long at = 0; at + write_bytes <= file_bytes && began_s < end_s; at += write_bytes) {
            assert(pwrite(file, bytes, write_bytes, at) == write_bytes);
            if (!(flags & O_DSYNC)) fdatasync(file);
            double took_us = (now_s(CLOCK_MONOTONIC) - began_s) * 1e6;
            took_ms[syncs++] = took_us / 1e3;
            if (took_us < pause_us) usleep(pause_us - took_us);
            began_s = now_s(CLOCK_MONOTONIC);
        }
        close(file);
    }
    return (void *) (long) number;
}

static int compare(const void *a, const void *b) {
    return (*(double *) a > *(double *) b) - (*(double *) a < *(double *) b);
}

int main(int count, char **words) {
    assert(count == 9 && (folder = open(words[1], O_RDONLY)) >= 0);
    recycled = !strcmp(words[2], "recycled");
    flags = O_WRONLY | (strcmp(words[3], "buffered") ? O_DIRECT : 0) | (strcmp(words[3], "dsync") ? 0 : O_DSYNC);
    file_bytes = atol(words[4]) << 20, write_bytes = atol(words[5]) << 10, pause_us = atoi(words[7]);
    kept = (64 << 20) / file_bytes;
    int writers = atoi(words[6]);
    bytes = memset(aligned_alloc(4096, 1 << 20), 0x5A, 1 << 20);
    for (int i = 0; i < writers * kept; i++) {
        int file = openat(folder, name(i / kept, i % kept), O_WRONLY | O_DIRECT | O_CREAT, 0600);
        for (long at = 0; at < file_bytes; at += 1 << 20) assert(write(file, bytes, 1 << 20) == 1 << 20);
        fsync(file), close(file);
    }
    double cpu_s = now_s(CLOCK_PROCESS_CPUTIME_ID), seconds = atof(words[8]);
    end_s = now_s(CLOCK_MONOTONIC) + seconds;
    pthread_t threads[writers];
    void *ends[writers];
    for (long i = 0; i < writers; i++) pthread_create(&threads[i], 0, write_log, (void *) i);
    for (long i = 0; i < writers; i++) pthread_join(threads[i], &ends[i]);
    cpu_s = now_s(CLOCK_PROCESS_CPUTIME_ID) - cpu_s;
    qsort(took_ms, syncs, sizeof(double), compare);
    printf("%s %s %sM %sK: %.0f MB/s, ms %.2f %.1f %.0f, cpu %.0f us\n", words[2], words[3], words[4], words[5],
           syncs * write_bytes / seconds / 1e6, took_ms[syncs / 2], took_ms[(int) (syncs * .99)], took_ms[syncs - 1],
           cpu_s / syncs * 1e6);
    for (long i = 0; i < writers; i++)
        for (int number = 0; number < (long) ends[i]; number++) unlinkat(folder, name(i, number), 0);
}
