#include <stdint.h>

#define VALUE_COUNT ((int64_t)ROW_COUNT * COLUMN_COUNT)

static float compute_value(int step, int64_t index) { return 250 + (index + SEED + step) * 48271 % 1000003 / 16384.0f; }

