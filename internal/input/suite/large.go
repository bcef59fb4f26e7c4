package suite

import (
	"fmt"
	"math/rand/v2"

	"lakemoor.example/crashcut/internal/model/trace"
)

// largeWorkloads exceed the sizes at which code commonly batches, pages, caches or overflows.
var largeWorkloads = []struct {
	rankCount, sectorSize int
	body                  []string
}{
	{1, trace.PageSize, []string{
		"for index in range(300):", `    io.close(io.create("/a/%d" % index))`, `io.fsync_dir("/a")`,
	}},
	{1, trace.PageSize, []string{
		"for index in range(70):", `    file = io.create("/a/%d" % index)`, `    io.write(file, 0, io.pattern(str(index), 100))`,
		"for index in range(70):", `    io.fsync(io.open("/a/%d" % index))`, `io.fsync_dir("/a")`,
		"for index in range(70):", `    io.unlink("/a/%d" % index)`, `io.fsync_dir("/a")`,
	}},
	{1, trace.PageSize, []string{
		`file = io.create("/a/log", stripe_size = 4096)`, `io.fsync_dir("/a")`, "for index in range(140):",
		"    io.write(file, 700 * index, io.pattern(str(index), 700))", "    if index % 67 < 20:", "        io.fsync(file)",
	}},
	{1, trace.PageSize, []string{
		`file = io.create("/a/field")`, `io.fsync_dir("/a")`, "io.write(file, 100, io.pattern(LABEL, 1400000))", "io.fsync(file)",
		"io.truncate(file, 700000)", "io.fsync(file)", "io.write(file, 1300000, io.pattern(LABEL, 100))", "io.fsync(file)",
	}},
	{1, trace.PageSize, []string{
		`file = io.create("/a/sparse", stripe_count = 2, stripe_size = 2 << 20)`, `io.fsync_dir("/a")`,
		"io.write(file, 0, io.pattern(LABEL, 140000))", "io.write(file, (2 << 20) - 100, io.pattern(LABEL, 5000))", "io.fsync(file)",
		"io.truncate(file, 3 << 30)", "io.fsync(file)", "io.truncate(file, (5 << 30) + 100)", "io.fsync(file)",
	}},
	{1, trace.PageSize, []string{
		`path = "/a"`, "for index in range(40):", `    io.mkdir(path + "/d")`, "    io.fsync_dir(path)", `    path += "/d"`,
		`file = io.create(path + "/f")`, "io.write(file, 0, io.pattern(LABEL, 100))", "io.fsync(file)", "io.fsync_dir(path)",
	}},
	{1, trace.PageSize, []string{
		"for index in range(20):", `    file = io.create("/a/state.tmp", stripe_size = 4096)`,
		"    io.write(file, 0, io.pattern(str(index), 41000))", "    io.fsync(file)", `    io.rename("/a/state.tmp", "/a/state")`,
		`    io.fsync_dir("/a")`,
	}},
	{5, trace.PageSize, []string{
		`file = io.open("/a/shared")`, "for index in range(3):", "    offset = (index * ranks + rank) * 3000",
		"    io.write(file, offset, io.pattern(str(offset), 3000))", "    io.barrier()", "    if rank == index:", "        io.fsync(file)",
	}},
	{40, trace.MinSectorSize, []string{
		"for step in range(3):",
		`    io.checkpoint("/a", step, io.pattern("%d/%d" % (step, rank), 1000 + 7 * rank + step), layout = "shared-file", keep = 3)`,
	}},
	{12, trace.PageSize, []string{
		"for step in range(2):", `    io.checkpoint("/a/b/c/d", step, io.pattern("%d/%d" % (step, rank), 100 + rank), keep = 1)`,
	}},
	{2, trace.MinSectorSize, []string{
		"for step in range(14):", `    io.checkpoint("/a", step, io.pattern("%d/%d" % (step, rank), 600), keep = 12)`,
	}},
	{2, trace.PageSize, []string{
		"for step in range(6):", `    io.checkpoint(["/", "/a/"][step % 2], step // 2, io.pattern(str(rank), 5000), keep = 1)`,
	}},
}

// newLargeFamily returns each of largeWorkloads twice.
func newLargeFamily() Family {
	return Family{Name: "large", Count: 2 * len(largeWorkloads), RangeLength: 1, build: func(index int, random *rand.Rand) Workload {
		large, disks := largeWorkloads[index/2], drawDisks(random)
		if disks.SectorSize = large.sectorSize; index%2 == 0 {
			disks.MetadataModel, disks.StorageModel = trace.DefaultModel, trace.DefaultModel
		}
		setup := formatFunction("setup", "io", `io.mkdir("/a")`, `io.create("/a/shared", stripe_size = 4096)`)
		return Workload{Script: fmt.Sprintf("ranks = %d\n", large.rankCount) + setup + formatFunction("run", "io, rank", large.body...), Disks: disks}
	}}
}
