package suite

import (
	"fmt"
	"math/rand/v2"
)

// stripeSizes extend from the smallest legal size to the largest.
var stripeSizes = []int{4096, 20480, 64 << 10, 1 << 20, 16<<20 - 4096, 16 << 20}

// farWriteLimit is the largest offset of a write. A server may fill the hole before it.
const farWriteLimit = 1 << 20

// newLayoutFamily returns one file for each stripe count with each of stripeSizes.
func newLayoutFamily() Family {
	build := func(index int, _ *rand.Rand) Workload {
		stripeCount, stripeSize := 1+index%storageServerCount, stripeSizes[index/storageServerCount]
		rowSize := stripeCount * stripeSize
		return Workload{Script: formatFunction("run", "io, rank",
			fmt.Sprintf(`file = io.create("/f", stripe_count = %d, stripe_size = %d)`, stripeCount, stripeSize), `io.fsync_dir("/")`,
			"io.write(file, 0, io.pattern(LABEL, 5000))", fmt.Sprintf("io.write(file, %d, io.pattern(LABEL, 200))", min(rowSize, farWriteLimit)-100),
			"io.fsync(file)", "io.truncate(file, 4500)", fmt.Sprintf("io.truncate(file, %d)", rowSize+100), "io.fsync(file)")}
	}
	return Family{Name: "layouts", Count: storageServerCount * len(stripeSizes), RangeLength: 4, build: build}
}

// newFirstServerFamily returns one file for each stripe count with each first storage server.
func newFirstServerFamily() Family {
	build := func(index int, _ *rand.Rand) Workload {
		stripeCount, earlierFileCount := 1+index%storageServerCount, 1+index/storageServerCount
		setup := formatFunction("setup", "io", fmt.Sprintf(`[io.create("/%%d" %% index) for index in range(%d)]`, earlierFileCount))
		return Workload{Script: setup + formatFunction("run", "io, rank",
			fmt.Sprintf(`file = io.create("/f", stripe_count = %d, stripe_size = %d)`, stripeCount, stripeSizes[0]), `io.fsync_dir("/")`,
			fmt.Sprintf("io.write(file, 0, io.pattern(LABEL, %d))", stripeCount*stripeSizes[0]), "io.fsync(file)")}
	}
	return Family{Name: "first-servers", Count: storageServerCount * storageServerCount, RangeLength: 4, isAppended: true, build: build}
}
