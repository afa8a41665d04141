/* A hung disk for one process. While $FAULT.sync exists, syncs under the folder $FAULT wait; while $FAULT.write does, all changes there wait; while $FAULT.all does, reads wait too. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>
static const char *base;
static int on(const char *kind) { char p[600]; snprintf(p, sizeof p, "%s.%s", base, kind); return access(p, F_OK) == 0; }
static int hung(int level) { return on("all") || (level < 2 && on("write")) || (level < 1 && on("sync")); }
static void path(const char *p, int level) { int e = errno; if (!base) base = getenv("FAULT"); if (base && !strncmp(p, base, strlen(base)) && (p[strlen(base)] == '/' || !p[strlen(base)])) while (hung(level)) usleep(10000); errno = e; }
static void file(int fd, int level) { char l[40], p[600]; int e = errno; snprintf(l, sizeof l, "/proc/self/fd/%d", fd); ssize_t n = readlink(l, p, sizeof p - 1); errno = e; if (n > 0) { p[n] = 0; path(p, level); } }
#define REAL(f) static __typeof__(f) *real; if (!real) real = dlsym(RTLD_NEXT, #f)
int fsync(int fd) { REAL(fsync); file(fd, 0); return real(fd); }
int fdatasync(int fd) { REAL(fdatasync); file(fd, 0); return real(fd); }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) { REAL(pwrite64); file(fd, 1); return real(fd, b, n, at); }
ssize_t pread64(int fd, void *b, size_t n, off64_t at) { REAL(pread64); file(fd, 2); return real(fd, b, n, at); }
int ftruncate64(int fd, off64_t n) { REAL(ftruncate64); file(fd, 1); return real(fd, n); }
int rename(const char *a, const char *b) { REAL(rename); path(a, 1); return real(a, b); }
int unlink(const char *a) { REAL(unlink); path(a, 1); return real(a); }
int open64(const char *p, int flags, ...) { REAL(open64); va_list v; va_start(v, flags); int mode = va_arg(v, int); va_end(v); path(p, flags & (O_CREAT | O_TRUNC) ? 1 : 2); return real(p, flags, mode); }
