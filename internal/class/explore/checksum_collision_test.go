package explore_test

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/verified"
)

var (
	recordFileCount = flag.Uint64("record-files", 60, "number of random files whose mixtures are verified on whole images")
	firstFileSeed   = flag.Uint64("first-file-seed", 0, "seed of the first of them")
)

const recordSectorSize = 512

// recordFile is the versions of a file that consists of parts. Most parts are records that end with their own CRC.
type recordFile struct {
	algorithm checksum.Algorithm
	versions  [][]byte
	// groups has the group of each sector: its part, or in a small file the sector itself.
	groups []int
}

func drawRecordFile(random *rand.Rand) recordFile {
	f := recordFile{algorithm: []checksum.Algorithm{checksum.CRC32, checksum.CRC32C}[random.IntN(2)], versions: make([][]byte, 2+random.IntN(2))}
	maximumSectorCount, mask := []int{2, 12, 40}[random.IntN(3)], []uint32{0, ^uint32(0), 0xa282ead8}[random.IntN(3)]
	for part := range 2 + random.IntN(3) {
		sectorCount, isRecord := 1+random.IntN(maximumSectorCount), random.IntN(4) > 0
		header, padding := drawBytes(random, 30*random.IntN(2)), make([]byte, 100*random.IntN(3))
		for index := range f.versions {
			body := slices.Concat(header, drawBytes(random, sectorCount*recordSectorSize-len(header)-len(padding)-4))
			trailer := random.Uint32()
			if isRecord {
				trailer = verified.ComputeSum(f.algorithm, body).GetCRC() ^ mask
			}
			f.versions[index] = slices.Concat(f.versions[index], binary.LittleEndian.AppendUint32(body, trailer), padding)
		}
		f.groups = append(f.groups, slices.Repeat([]int{part}, sectorCount)...)
	}
	if len(f.groups) <= 14-3*len(f.versions) {
		for sector := range f.groups {
			f.groups[sector] = sector
		}
	}
	return f
}

// drawWrites overwrites the first version with each other one in turn. eventVersions has the version of each event.
func (f recordFile) drawWrites(random *rand.Rand) (events []trace.Event, eventVersions []int) {
	for version := 1; version < len(f.versions); version++ {
		data, length := f.versions[version], []int{700, 2048, 5000, 1 << 20}[random.IntN(4)]
		order := random.Perm((len(data)-1)/length + 1)
		if random.IntN(2) == 0 {
			slices.Sort(order)
		}
		for _, ordinal := range order {
			written := data[ordinal*length : min(len(data), (ordinal+1)*length)]
			events = append(events, trace.Event{Op: trace.Write, Path: "/log", Offset: int64(ordinal * length), Data: written})
			eventVersions = append(eventVersions, version)
		}
	}
	return events, eventVersions
}

// listMixtures returns the crash of each choice of one version per group.
func (f recordFile) listMixtures(graph *persistence.Graph, eventVersions []int) (crashes []persistence.Set) {
	for choices := make([]int, slices.Max(f.groups)+1); ; {
		crash := graph.NewSet()
		for event, version := range eventVersions {
			crash.Add(graph.GetEventNode(int32(event)))
			first, end := graph.GetPersistNodes(int32(event))
			for node := first; node < end; node++ {
				if sector := int(graph.Trace.Events[event].Offset)/recordSectorSize + int(node-first); version <= choices[f.groups[sector]] {
					crash.Add(node)
				}
			}
		}
		crashes = append(crashes, crash)
		index := slices.IndexFunc(choices, func(version int) bool { return version < len(f.versions)-1 })
		if index < 0 {
			return crashes
		}
		clear(choices[:index])
		choices[index]++
	}
}

// The enumeration has all mixtures of the sectors of a small file, and all swaps of the parts of a large one.
func TestCollisionsOfVerifiedRangesAgreeWithWholeImages(t *testing.T) {
	t.Parallel()
	collidingCount := uint64(0)
	seeds := []uint64{880594} // The last write of a version of a masked record lies in its middle.
	for index := range *recordFileCount {
		seeds = append(seeds, *firstFileSeed+index)
	}
	for _, seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 12))
		f := drawRecordFile(random)
		events, eventVersions := f.drawWrites(random)
		preimage, returnsData := f.versions[random.IntN(len(f.versions))], random.IntN(2) == 0
		length, sum := int64(len(preimage)), verified.ComputeSum(f.algorithm, preimage)
		program := buildRecovery(func(context task.Context) error {
			file := verified.OpenDiskFile(context, 0, "/log")
			if !returnsData {
				return describeResults(verified.VerifyRange(context, file, 0, length, f.algorithm, sum))
			}
			data, isValid, err := verified.ReadRange(context, file, 0, length, f.algorithm, sum)
			return describeResults(xxh3.Hash(data), isValid, err)
		})
		graph := buildLogGraph(t, f.versions[0], events)
		table, builder, matchCount := guard.NewTable(graph), image.NewBuilder(graph), 0
		leaves := exploreAndImport(t, table, program, explore.Options{}).Leaves
		for _, crash := range f.listMixtures(graph, eventVersions) {
			failures, _ := task.RunProgram(program, builder.Build(crash).GetDisks(), nil)
			if actual, isUnexplored := classifyPair(table, leaves, crash); isUnexplored || !slices.Equal(actual, []string{failures[0].Damage}) {
				t.Fatalf("seed %d, crash %v (unexplored: %v): the classes give %v, expected %s",
					seed, graph.EncodeCrash(crash), isUnexplored, actual, failures[0].Damage)
			}
			data := make([]byte, length)
			if _, err := builder.Build(crash).GetDisks()[0].ReadAt("/log", data, 0); err == nil && verified.ComputeSum(f.algorithm, data) == sum {
				matchCount++
			}
		}
		if matchCount > 1 {
			collidingCount++
		}
	}
	if t.Logf("%d of %d files have a collision", collidingCount, len(seeds)); collidingCount < *recordFileCount/2 {
		t.Error("expected a collision in half of the files")
	}
}
