package memo

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/sharedtable"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/test/testutil"
)

const fileLength = 8

// followPointers simulates a program that reads four bytes of content, each at an offset that the earlier ones select.
func followPointers(content []byte) (run Run[string]) {
	for offset := int64(0); len(run.Accesses) < 4; offset = (offset + 1 + int64(content[offset])) % fileLength {
		run.Accesses = append(run.Accesses, image.Access{Kind: image.ContentAccess, Path: "/disk/file", Offset: offset, Length: 1})
		run.Value += string('0' + rune(content[offset]))
	}
	return run
}

// countRuns judges random images with three tries on table, and requires each hit to equal a run.
func countRuns(t *testing.T, table job.Table, reorder func([]image.Access)) (runCount, distinctCount int) {
	var tries []*Trie[string]
	for range 3 {
		tries = append(tries, NewTrie[string](table, digest.Hash{1}))
	}
	random, isSeen := rand.New(rand.NewPCG(1, 0)), map[string]bool{}
	for range 2000 {
		content := make([]byte, fileLength)
		for index := range content {
			content[index] = byte(random.IntN(3))
		}
		files := []image.File{{Path: "/disk", IsDirectory: true}, {Path: "/disk/file", Size: fileLength, Sectors: [][]byte{content}}}
		observations := image.NewObservations(testutil.RequireValue(image.NewFromFiles(files, 512))(t), nil)
		cursor, expected := tries[random.IntN(len(tries))].NewCursor(observations), followPointers(content)
		reorder(expected.Accesses)
		isSeen[expected.Value] = true
		switch actual := cursor.AwaitRun(t.Context(), 0); {
		case actual == nil:
			runCount++
			cursor.StoreRun(t.Context(), expected)
		case actual.Value != expected.Value || !slices.Equal(actual.Accesses, expected.Accesses):
			t.Fatalf("the content %v has the stored run %+v, expected %+v", content, *actual, expected)
		}
	}
	return runCount, len(isSeen)
}

func TestEachObservationRunsOnce(t *testing.T) {
	if runCount, distinctCount := countRuns(t, sharedtable.NewMemory(16<<20), func([]image.Access) {}); runCount != distinctCount {
		t.Errorf("%d runs, expected %d", runCount, distinctCount)
	}
}

func TestLostEntriesAndReorderedAccessesOnlyCauseMisses(t *testing.T) {
	for name, tableBytes := range map[string]int64{"complete": 16 << 20, "evicting": 32 << 10, "absent": 0} {
		if runCount, distinctCount := countRuns(t, sharedtable.NewMemory(tableBytes), slices.Reverse); runCount < distinctCount {
			t.Errorf("with the %s table, %d runs cover %d observations", name, runCount, distinctCount)
		}
	}
}
