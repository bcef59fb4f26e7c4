package explore_test

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/verified"
	"lakemoor.example/crashcut/test/testutil"
)

func drawBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(1 + random.IntN(255))
	}
	return data
}

// buildLogGraph returns the graph of events on a disk with 512-byte sectors, an empty /data, and initialLog in /log.
func buildLogGraph(t *testing.T, initialLog []byte, events []trace.Event) *persistence.Graph {
	setup := []trace.Event{{Op: trace.Create, Path: "/data"}, {Op: trace.Create, Path: "/log"}, {Op: trace.Write, Path: "/log", Data: initialLog}}
	recorded := tracetest.NewSingleServer("ext4-ordered", setup, events)
	recorded.Servers[0].SectorSize = 512
	return testutil.RequireValue(persistence.Build(recorded))(t)
}

// drawPair returns a crash at a random node that loses up to maximumLossCount random ones.
func drawPair(random *rand.Rand, graph *persistence.Graph, maximumLossCount int) persistence.Set {
	excluded, pair := graph.NewSet(), graph.NewSet()
	for range random.IntN(maximumLossCount + 1) {
		excluded.Add(persistence.Node(graph.GetNodeCount() - 1 - random.IntN(1+random.IntN(graph.GetNodeCount()))))
	}
	graph.CloseUpward(excluded)
	for node := range persistence.Node(graph.GetNodeCount()) {
		if !excluded.Contains(node) {
			pair.Add(node)
		}
	}
	return pair
}

// requireAgreement requires that program is explored in at most runLimit runs, and has the failures of random whole images.
func requireAgreement(t *testing.T, random *rand.Rand, graph *persistence.Graph, program task.Program, runLimit int64) {
	t.Helper()
	table, builder := guard.NewTable(graph), image.NewBuilder(graph)
	result := exploreAndImport(t, table, program, explore.Options{})
	if result.RunCount > runLimit {
		t.Errorf("%d runs, expected at most %d", result.RunCount, runLimit)
	}
	for index := range 300 {
		pair := drawPair(random, graph, 1+index%8)
		failures, _ := task.RunProgram(program, builder.Build(pair).GetDisks(), nil)
		var expected []string
		for _, failure := range failures {
			expected = append(expected, failure.Damage)
		}
		if actual, isUnexplored := classifyPair(table, result.Leaves, pair); isUnexplored || !slices.Equal(actual, sortDistinct(expected)) {
			t.Fatalf("crash %v (unexplored: %v): the classes give %v, expected %v", graph.EncodeCrash(pair), isUnexplored, actual, expected)
		}
	}
}

// describeResults returns a failure whose damage differs for different results.
func describeResults(results ...any) error {
	return &task.Failure{Damage: strconv.FormatUint(xxh3.HashString(fmt.Sprint(results...)), 36)}
}

func TestReplayedLogAgreesWithWholeImages(t *testing.T) {
	logs := []verified.Log{{Path: "/log"}, {Path: "/absent"}}
	program := task.Program{
		Recovery: []task.Phase{verified.NewReplayPhase("replay", logs, func(context task.Context, _ verified.Log, payload []byte) error {
			if len(payload) < 3 {
				return context.GetDisk(0).Trim("/data", 700*int64(len(payload)))
			}
			return context.GetDisk(0).WriteAt("/data", payload[:min(len(payload), 900)], 8*int64(payload[0]))
		})},
		Oracle: []task.Phase{{Name: "read", Keys: []string{"0", "1", "2", "3", "4", "size", "scan"}, Run: func(context task.Context, key string) error {
			switch key {
			case "size":
				return describeResults(context.GetDisk(0).GetSize("/data"))
			case "scan":
				return describeResults(verified.ScanRecords(context, verified.OpenDiskFile(context, 0, "/log"), func([]byte) error { return nil }))
			}
			sector := make([]byte, 512)
			length, err := context.GetDisk(0).ReadAt("/data", sector, 512*int64(key[0]-'0'))
			return describeResults(key, string(sector[:length]), err)
		}}},
	}
	for seed := range uint64(30) {
		random, offset := rand.New(rand.NewPCG(seed, 0)), int64(0)
		var events []trace.Event
		for range 6 {
			var records []byte
			for range 1 + random.IntN(3) {
				records = verified.AppendRecord(records, drawBytes(random, []int{0, 2, 40, 600, 5000, 5000}[random.IntN(6)]))
			}
			events, offset = append(events, trace.Event{Op: trace.Write, Path: "/log", Offset: offset, Data: records}), offset+int64(len(records))
			switch random.IntN(8) {
			case 0:
				events, offset = append(events, trace.Event{Op: trace.Truncate, Path: "/log"}), 0
			case 1:
				offset = 0
			}
			if random.IntN(3) > 0 {
				events = append(events, trace.Event{Op: trace.Fdatasync, Path: "/log"})
			}
		}
		graph := buildLogGraph(t, nil, events)
		requireAgreement(t, random, graph, program, 20*int64(graph.GetNodeCount()))
	}
}

func TestVerifiedRangeAgreesWithWholeImages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	// Each of these sectors ends with its own CRC-32, so all their mixtures have one CRC-32.
	drawSealedSectors := func() (data []byte) {
		for range 5 {
			body := drawBytes(random, 508)
			data = binary.LittleEndian.AppendUint32(append(data, body...), crc32.ChecksumIEEE(body))
		}
		return data
	}
	long, otherLong, sealed := drawBytes(random, 200*512), drawBytes(random, 200*512), drawSealedSectors()
	// The old content holds the sum of a mixture that no process kill leaves, in a sector that the mixture replaces.
	mixed := slices.Concat(otherLong[:512], long[512:1024], otherLong[1024:1536])
	nested := slices.Clone(otherLong[:1536])
	copy(nested[600:], verified.ComputeSum(checksum.SHA256, mixed))
	for name, test := range map[string]struct {
		algorithm                    checksum.Algorithm
		initial, written, summedData []byte
		length                       int64
	}{
		"overwrite":                {checksum.CRC32C, otherLong, long, long, 200 * 512},
		"old content":              {checksum.SHA256, otherLong, long, otherLong, 200 * 512},
		"append":                   {checksum.CRC32, nil, long, long[:100_001], 100_001},
		"torn length":              {checksum.CRC32, nil, long, long, 90_000},
		"beyond the end":           {checksum.CRC32, nil, long, long, 1 << 40},
		"structural collision":     {checksum.CRC32, drawSealedSectors(), sealed, sealed, 5 * 512},
		"sum inside the data":      {checksum.SHA256, nested, long[:1536], mixed, 1536},
		"sum of an unseen mixture": {checksum.CRC32, otherLong[:2048], long[:2048], slices.Concat(long[:1536], otherLong[1536:2048]), 2048},
	} {
		t.Run(name, func(t *testing.T) {
			graph := buildLogGraph(t, test.initial, []trace.Event{{Op: trace.Write, Path: "/log", Data: test.written}})
			sum := verified.ComputeSum(test.algorithm, test.summedData)
			program := buildRecovery(func(context task.Context) error {
				data, isValid, err := verified.ReadRange(context, verified.OpenDiskFile(context, 0, "/log"), 0, test.length, test.algorithm, sum)
				return describeResults(xxh3.Hash(data), isValid, err)
			})
			const followingSectorCount = 2048 // Those in which an unknown checksum is looked for.
			requireAgreement(t, random, graph, program, followingSectorCount+100+4*int64(graph.GetNodeCount()))
		})
	}
}

// Zeros after an inverted CRC leave the CRC 0xffffffff, at any length.
func TestVerifiedRangeMatchesLostTailAfterClearedCRC(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	body := drawBytes(random, 40*512-4)
	data := append(binary.LittleEndian.AppendUint32(body, ^crc32.ChecksumIEEE(body)), drawBytes(random, 10*512)...)
	table := guard.NewTable(buildLogGraph(t, nil, []trace.Event{{Op: trace.Write, Path: "/log", Data: data}}))
	program := buildRecovery(func(context task.Context) error {
		file := verified.OpenDiskFile(context, 0, "/log")
		if isValid, _ := verified.VerifyRange(context, file, 0, 50*512, checksum.CRC32, checksum.NewCRCSum(0xffffffff)); isValid {
			return describeResults()
		}
		return nil
	})
	if !exploreAndImport(t, table, program, explore.Options{}).HasFeasibleFailure(table, task.Filesystem) {
		t.Error("the range is valid in no crash, expected the one that loses the last 10 sectors")
	}
}

func TestEmptyRangeBeyondTheSizeIsValid(t *testing.T) {
	graph := buildLogGraph(t, nil, []trace.Event{{Op: trace.Write, Path: "/log", Data: []byte("header")}})
	program := buildRecovery(func(context task.Context) error {
		file := verified.OpenDiskFile(context, 0, "/log")
		if _, isValid, err := verified.ReadRange(context, file, 4096, 0, checksum.CRC32, checksum.CRC32.ComputeSum()); !isValid {
			return describeResults(err)
		}
		return nil
	})
	if leaves := exploreAndImport(t, guard.NewTable(graph), program, explore.Options{}).Leaves; len(leaves) > 0 {
		t.Errorf("the range is invalid in %d classes, expected none", len(leaves))
	}
}

func TestLogsAreReplayedInTheOrderOfProduction(t *testing.T) {
	records := verified.AppendRecord(verified.AppendRecord(nil, []byte("a")), []byte("b"))
	graph := buildLogGraph(t, records, []trace.Event{
		{Op: trace.Create, Path: "/second"}, {Op: trace.Write, Path: "/second", Data: verified.AppendRecord(nil, []byte("c"))},
	})
	program := buildRecovery(func(context task.Context) error {
		last := make([]byte, 1)
		_, err := context.GetDisk(0).ReadAt("/data", last, 0)
		return describeResults(last, err)
	})
	applyRecord := func(context task.Context, _ verified.Log, payload []byte) error {
		return context.GetDisk(0).WriteAt("/data", payload, 0)
	}
	replay := verified.NewReplayPhase("replay", []verified.Log{{Path: "/log"}, {Path: "/second"}}, applyRecord)
	program.Recovery = slices.Insert(program.Recovery, 0, replay)
	requireAgreement(t, rand.New(rand.NewPCG(3, 0)), graph, program, 100)
}
