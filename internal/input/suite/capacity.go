package suite

import (
	"math/rand/v2"

	"lakemoor.example/crashcut/internal/model/trace"
)

// capacityBodies give each server many unsynced objects of one kind at once, or write into large holes.
var capacityBodies = [][]string{
	{
		`files = [io.create("/a/%d" % index, stripe_size = 4096) for index in range(140)]`, `io.fsync_dir("/a")`,
		"for index, file in enumerate(files):", "    io.write(file, 0, io.pattern(str(index), 10 * 4096))",
		"for file in files:", "    io.fsync(file)",
	},
	{
		"for index in range(140):", `    io.mkdir("/a/%d" % index)`, `    io.create("/a/%d/f" % index)`, `io.fsync_dir("/a")`,
		"for index in range(140):", `    io.fsync_dir("/a/%d" % index)`,
	},
	{
		`file = io.create("/a/sparse", stripe_count = 1)`, `io.fsync_dir("/a")`, "for end in [100000, 5 << 20]:",
		"    io.write(file, end, io.pattern(str(end), 100))", "    io.fsync(file)", "    for offset in [end // 30, end // 2, end - 9000]:",
		"        io.write(file, offset, io.pattern(str(offset), 100))", "    io.fsync(file)",
	},
}

// capacityModels are the default and the weakest.
var capacityModels = []string{trace.DefaultModel, "posix"}

// newCapacityFamily returns each of capacityBodies on each of capacityModels.
func newCapacityFamily() Family {
	build := func(index int, _ *rand.Rand) Workload {
		body, model := capacityBodies[index/len(capacityModels)], capacityModels[index%len(capacityModels)]
		script := formatFunction("setup", "io", `io.mkdir("/a")`) + formatFunction("run", "io, rank", body...)
		return Workload{Script: script, Disks: Disks{model, model, trace.PageSize}}
	}
	return Family{Name: "capacity", Count: len(capacityBodies) * len(capacityModels), RangeLength: 1, build: build}
}
