package differential

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/reference"
)

// This file reads the causal contract naively.

// byteRange lies in one sector, and each call sets all of its bytes or none.
type byteRange struct{ start, end int64 }

// listRanges partitions the first size bytes of the file id.
func (c *testCase) listRanges(id uint64, size int) (ranges []byteRange) {
	boundaries := []int64{int64(size)}
	for offset := 0; offset < size; offset += c.options.SectorSize {
		boundaries = append(boundaries, int64(offset))
	}
	for _, call := range c.trace.Calls {
		if call.FileID == id && (call.Name == "truncate" || call.Name == "write" && len(call.Data) > 0) {
			boundaries = append(boundaries, min(call.Offset, int64(size)), min(call.Offset+int64(len(call.Data)), int64(size)))
		}
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index, end := range boundaries[1:] {
		ranges = append(ranges, byteRange{boundaries[index], end})
	}
	return ranges
}

// explainsRanges reports whether each range that equals the data of one of started has that value from a
// single call of j. A sector is written atomically, so single bytes of several calls are no explanation.
func (j *naiveJudge) explainsRanges(s *snapshot, started []*trace.Call) bool {
	for id, file := range s.files {
		for _, r := range file.ranges {
			isSelected := func(call *trace.Call) bool { return j.changesData(call, id) && getWrittenByte(call, r.start) >= 0 }
			isMatch := func(call *trace.Call) bool {
				for offset := r.start; offset < r.end; offset++ {
					if getWrittenByte(call, offset) != int(file.data[offset]) {
						return false
					}
				}
				return true
			}
			// A range that no call has set is zero.
			isZero := !slices.ContainsFunc(file.data[r.start:r.end], func(value byte) bool { return value != 0 })
			if !isZero && !slices.ContainsFunc(started, func(call *trace.Call) bool { return isSelected(call) && isMatch(call) }) {
				continue
			}
			if !j.isLegalInSomeOrder(isSelected, func(order []*trace.Call) bool {
				isExplained := isZero
				for _, call := range order {
					isExplained = isMatch(call) || isExplained && !j.isDataDurable(call)
				}
				return isExplained
			}) {
				return false
			}
		}
	}
	return true
}

// sectorContent is the recovered ranges of one sector, without the zeros at its end that a lost size explains.
type sectorContent struct {
	id     uint64
	data   []byte
	ranges []byteRange
}

// listWholeSectors returns the sectors with several ranges that hold the result of some calls. The others are torn.
func (c *testCase) listWholeSectors(s *snapshot) (sectors []sectorContent) {
	all := &naiveJudge{testCase: c}
	for index := range c.trace.Calls {
		all.started = append(all.started, &c.trace.Calls[index])
	}
	for id, file := range s.files {
		rangesBySector := map[int64][]byteRange{}
		for _, r := range slices.Backward(file.ranges) {
			mayBeUnwritten := true
			for _, call := range all.started {
				if all.changesData(call, id) && getWrittenByte(call, r.start) >= 0 {
					mayBeUnwritten = call.Name != "write" || mayBeUnwritten && call.Begin != trace.None
				}
			}
			isZero := !slices.ContainsFunc(file.data[r.start:r.end], func(value byte) bool { return value != 0 })
			if index := r.start / int64(c.options.SectorSize); rangesBySector[index] != nil || !isZero || !mayBeUnwritten {
				rangesBySector[index] = append(rangesBySector[index], r)
			}
		}
		for _, ranges := range rangesBySector {
			if sector := (sectorContent{id, file.data, ranges}); len(ranges) > 1 && all.explainsSector(sector) {
				sectors = append(sectors, sector)
			}
		}
	}
	return sectors
}

// explainsSector reports whether a prefix of some order of the calls of j, with all durable ones, gives the sector its content.
func (j *naiveJudge) explainsSector(sector sectorContent) bool {
	isSelected := func(call *trace.Call) bool {
		return j.changesData(call, sector.id) &&
			slices.ContainsFunc(sector.ranges, func(r byteRange) bool { return getWrittenByte(call, r.start) >= 0 })
	}
	return j.isLegalInSomeOrder(isSelected, func(order []*trace.Call) bool {
		isEqual, isExplained := make([]bool, len(sector.ranges)), false
		for _, call := range append([]*trace.Call{{Name: "create"}}, order...) {
			for index, r := range sector.ranges {
				if getWrittenByte(call, r.start) < 0 {
					continue
				}
				isEqual[index] = true
				for offset := r.start; offset < r.end && isEqual[index]; offset++ {
					isEqual[index] = getWrittenByte(call, offset) == int(sector.data[offset])
				}
			}
			isExplained = !slices.Contains(isEqual, false) || isExplained && !j.isDataDurable(call)
		}
		return isExplained
	})
}

const causalViolation = "no set of surviving calls explains the files"

// hasCausalExplanation tries every set of survivors that has the durable calls and is closed under
// happens-before. Only survivors have an effect, and the calls before a survivor are durable.
func (j *naiveJudge) hasCausalExplanation(s *snapshot) bool {
	updates := slices.DeleteFunc(slices.Clone(j.started), func(call *trace.Call) bool { return !changesName(call) && !j.changesData(call, call.FileID) })
	sectors := j.listWholeSectors(s)
	var extend func(survivors, lost, remaining []*trace.Call) bool
	extend = func(survivors, lost, remaining []*trace.Call) bool {
		if len(remaining) == 0 {
			causal := &naiveJudge{testCase: j.testCase, started: survivors, isDurable: map[*trace.Call]bool{}}
			for _, call := range survivors {
				causal.isDurable[call] = j.isDurable[call] || slices.ContainsFunc(survivors, func(later *trace.Call) bool { return j.returnsBefore(call, later) })
			}
			return causal.findViolation(s) == "" && causal.explainsRanges(s, j.started) &&
				!slices.ContainsFunc(sectors, func(sector sectorContent) bool { return !causal.explainsSector(sector) })
		}
		next := remaining[0]
		canSurvive := !slices.ContainsFunc(lost, func(earlier *trace.Call) bool { return j.returnsBefore(earlier, next) })
		return !j.isDurable[next] && extend(survivors, append(lost, next), remaining[1:]) || canSurvive && extend(append(survivors, next), lost, remaining[1:])
	}
	return extend(nil, nil, updates)
}

// compareCausalOracle judges the case under the causal contract.
func (c *testCase) compareCausalOracle(t *testing.T, random *rand.Rand, covered *coverage) error {
	c.contract = "causal"
	if err := c.judgeWithReference(t.Context(), random); err != nil {
		return err
	}
	return c.compareContractOracle(covered)
}

// TestEnginesAndOracleMatchReference draws the causal contract for only one workload in eight.
func TestCausalOracleMatchesSurvivorSearch(t *testing.T) {
	runSeeds(t, func(random *rand.Rand, covered *coverage) (*testCase, error) {
		c := drawCase(random, reference.GetModelNames(), shortCallCount)
		return c, c.compareCausalOracle(t, random, covered)
	})
}

// In each script, single bytes of two writes spell the data of a third.
var mixtureScripts = map[string]string{
	// This is seed 500548 without its check.
	"earlier writes": `
def setup(io):
    io.mkdir("/e")
    io.mkdir("/e/d")
    file = io.create("/x", stripe_count=2, stripe_size=4096)
    io.write(file, 4196, io.pattern("0", 8192))
    io.write(file, 4096, "010")
    io.rename("/x", "/e/b")

def run(io, rank):
    file = io.open("/e/b")
    io.write(file, 4096, "111")
    io.truncate(file, 8192)
    io.truncate(file, 8300)
    io.mark("mark1")
    io.write(file, 4096, "110")
    io.write(file, 0, b"\x00" * 8192)
`,
	"later writes": `
def setup(io):
    io.write(io.create("/counter", stripe_count=1), 0, "10")
    io.write(io.create("/data", stripe_count=1), 0, "old")

def run(io, rank):
    counter = io.open("/counter")
    io.write(counter, 0, "11")
    data = io.open("/data")
    io.write(data, 0, "new")
    io.fsync(data)
    io.write(counter, 0, "20")
`,
	"later write in two sectors": `
def setup(io):
    io.write(io.create("/counter", stripe_count=1), 4094, "1000")
    io.write(io.create("/data", stripe_count=1), 0, "old")

def run(io, rank):
    counter = io.open("/counter")
    io.write(counter, 4094, "11")
    data = io.open("/data")
    io.write(data, 0, "new")
    io.fsync(data)
    io.write(counter, 4094, "2099")
`,
}

func TestCausalOracleDoesNotMixWritesInASector(t *testing.T) {
	for name, script := range mixtureScripts {
		t.Run(name, func(t *testing.T) {
			c := &testCase{script: script, options: workload.Options{MetadataModel: "ext4-ordered", StorageModel: "ext4-ordered", SectorSize: 4096, Seed: 124}}
			if err := c.compareCausalOracle(t, nil, &coverage{counts: map[string]int{}}); err != nil {
				t.Error(err)
			}
		})
	}
}
