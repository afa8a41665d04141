/* At each sync of a file named "synced", copies it to $DURABLE: a power cut may leave no more. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int copy_and_call(const char *function, int fd) {
  char link[64], path[4096], bytes[4096];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t length = readlink(link, path, sizeof path);
  if (length > 7 && !memcmp(path + length - 7, "/synced", 7)) {
    int in = open(link, O_RDONLY), out = open(getenv("DURABLE"), O_WRONLY | O_CREAT, 0600);
    ssize_t count = read(in, bytes, sizeof bytes);
    if (count > 0 && write(out, bytes, count) != count) abort();
    close(in);
    close(out);
  }
  return ((int (*)(int))dlsym(RTLD_NEXT, function))(fd);
}

int fdatasync(int fd) { return copy_and_call("fdatasync", fd); }

int fsync(int fd) { return copy_and_call("fsync", fd); }
