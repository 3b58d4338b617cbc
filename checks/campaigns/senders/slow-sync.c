// Preloaded into a node: each sync takes up to as many milliseconds longer as the file SLOW_SYNC says.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void dawdle(void) {
  int millis = 0;
  FILE *file = fopen(getenv("SLOW_SYNC"), "r");
  if (!file) return;
  if (fscanf(file, "%d", &millis) == 1 && millis > 0) usleep(500 * millis + random() % (500 * millis));
  fclose(file);
}

int fdatasync(int fd) { dawdle(); return syscall(SYS_fdatasync, fd); }
int fsync(int fd) { dawdle(); return syscall(SYS_fsync, fd); }
