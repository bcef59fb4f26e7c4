package suite

import (
	"fmt"
	"math/rand/v2"
)

// checkpointPreparations are what the setup and rank 0 do before the first step in /out/steps.
var checkpointPreparations = []struct{ setup, run string }{
	{"pass", "pass"},
	{`io.mkdir("/out")`, "pass"},
	{"pass", `io.mkdir("/out"); io.mkdir("/out/logs"); io.mkdir("/out/steps"); io.mkdir("/out/plots")`},
	{"pass", `io.mkdir("/logs"); io.mkdir("/out"); io.mkdir("/out/steps")`},
	{`io.mkdir("/out"); io.mkdir("/out/steps"); io.mkdir("/out/steps/step-1"); io.write(io.create("/out/steps/step-1/notes"), 0, "text")`, "pass"},
	{`io.checkpoint("/out/steps", 0, io.pattern("earlier run", 7000))`, "pass"},
}

// checkpointLayouts are expressions for the layout of the step with a given index.
var checkpointLayouts = []string{`"file-per-rank"`, `"shared-file"`, `["file-per-rank", "shared-file"][index % 2]`}

// checkpointRetentions are expressions for the argument keep. The last one changes from step to step.
var checkpointRetentions = []string{"1", "2", "3", "[3, 3, 3, 1][index]"}

// newCheckpointFamily returns every combination of a preparation, a layout and a retention, on one rank and on several.
func newCheckpointFamily() Family {
	// Equal, whole pages, uneven, shrinking, one empty rank, and beyond the first stripe.
	return combineCheckpoints(1, 4, "", "6000", "4096", "100 + 4000 * rank + 900 * index", "9000 - 2500 * index",
		"0 if rank == index % ranks else 5000", "70000 if rank == ranks - 1 and index == 1 else 100")
}

// newShortCheckpointFamily is repetitionCount times newCheckpointFamily, with fewer ranks, steps and bytes.
func newShortCheckpointFamily(repetitionCount int) Family {
	return combineCheckpoints(repetitionCount, 2, "[:3]", "100", "100 + 4000 * rank", "0 if rank == index % ranks else 100")
}

// combineCheckpoints returns workloads that save stepSlice of four steps, each with one of the expressions in sizes.
func combineCheckpoints(repetitionCount, rankLimit int, stepSlice string, sizes ...string) Family {
	count := len(checkpointPreparations) * len(checkpointLayouts) * len(checkpointRetentions) * 2 * repetitionCount
	return Family{Name: "checkpoint", Count: count, RangeLength: 2, build: func(index int, random *rand.Rand) Workload {
		takeDigit := func(radix int) (digit int) {
			digit, index = index%radix, index/radix
			return digit
		}
		preparation := checkpointPreparations[takeDigit(len(checkpointPreparations))]
		layout, retention := checkpointLayouts[takeDigit(len(checkpointLayouts))], checkpointRetentions[takeDigit(len(checkpointRetentions))]
		rankCount, size := 1+takeDigit(2)*(1+random.IntN(rankLimit-1)), drawElement(random, sizes...)
		steps := drawElement(random, "[1, 2, 3, 4]", "[8, 9, 10, 11]", "[1, 10, 100, 1 << 33]") + stepSlice
		// A library may store data only once if it does not change between steps.
		version := drawElement(random, "step", "step", "step", "index // 2", "index // 3", "index % 2")
		script := fmt.Sprintf("ranks = %d\n", rankCount) + formatFunction("setup", "io", preparation.setup) + formatFunction("run", "io, rank",
			"if rank == 0:", "    "+preparation.run, "io.barrier()", "for index, step in enumerate("+steps+"):",
			`    data = io.pattern("%d/%d" % (`+version+", rank), "+size+")",
			`    io.checkpoint("/out/steps", step, data, layout = `+layout+", keep = "+retention+")")
		return Workload{Script: script}
	}}
}
