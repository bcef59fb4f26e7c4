#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
  int saved_count = 0;
  FILE *output = fopen(arguments[2], "r");
  while (fscanf(output, "saved %d\n", &saved_count) == 1) continue;
  char path[4096];
  snprintf(path, sizeof path, "%s/run/ocean.restart", arguments[1]);
  const int descriptor = open(path, O_RDONLY);
  int step;
  if (pread(descriptor, &step, sizeof step, 0) != sizeof step) return 2;
  if (step < saved_count) return 3;
  if (step == 0) return 0;
  const ssize_t size = VALUE_COUNT * sizeof(float);
  float *values = malloc(size);
  if (pread(descriptor, values, size, 4096 + step % 2 * size) != size) return 2;
  for (int64_t index = 0; index < VALUE_COUNT; index++) {
    if (values[index] != compute_value(step, index)) return 4;
  }
  return 0;
}
