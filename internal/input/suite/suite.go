// Package suite generates the workloads of `--suite`: all short sequences of calls, and seeded longer ones.
//
// A suite is a list of families. Each workload is a function of its index, so that workers generate their own.
// Stored work units name index ranges, so any change to the workload of an index needs a new Version.
package suite

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"lakemoor.example/crashcut/internal/model/trace"
)

// Version identifies the workloads of all suites.
const Version = 1

// The names of the suites.
const (
	Quick = "quick"
	Full  = "full"
)

// Workload is a script with the disks and the schedule to record it on.
type Workload struct {
	// Name is the family, and the index or the name in it.
	Name, Script string
	Disks
	Seed uint64
	// FaultSampleSize, unless 0, limits a workload with faults to that many, which depend on Seed.
	FaultSampleSize int
}

// GetSource returns the script and its seed.
func (w Workload) GetSource() trace.Workload {
	name := w.Name + ".star"
	return trace.Workload{Main: name, Files: map[string][]byte{name: []byte(w.Script)}, Seed: w.Seed}
}

// formatHeader returns the first line of the script.
func (w Workload) formatHeader() string {
	return fmt.Sprintf("# crashcut check --metadata-model %s --storage-model %s --sector-size %d --seed %d\n",
		w.MetadataModel, w.StorageModel, w.SectorSize, w.Seed)
}

// FormatScript returns Script with contract, unless that is empty, among the flags of its first line.
func (w Workload) FormatScript(contract string) string {
	if contract == "" {
		return w.Script
	}
	return strings.Replace(w.Script, "\n", " --contract "+contract+"\n", 1)
}

// ReplaceModels returns w on other disks. An empty argument keeps that model.
func (w Workload) ReplaceModels(metadataModel, storageModel string) Workload {
	body := w.Script[len(w.formatHeader()):]
	w.MetadataModel, w.StorageModel = cmp.Or(metadataModel, w.MetadataModel), cmp.Or(storageModel, w.StorageModel)
	w.Script = w.formatHeader() + body
	return w
}

// Family is a range of workloads of one kind and of similar cost.
type Family struct {
	Name string
	// Start is the index of the first workload in the suite.
	Start, Count int
	// RangeLength is the number of workloads that take about a second.
	RangeLength int
	// isOnEveryModel is whether the family has the workloads of build once per model.
	isOnEveryModel bool
	// isAppended is whether the family follows those of an earlier release, and so has another Start in each suite.
	isAppended bool
	// metadataModels, unless empty, are the models of the metadata servers in successive ranges.
	metadataModels []string
	// build returns a workload without its seed, and perhaps without name and disks. random depends only on its index in the suite.
	build func(index int, random *rand.Rand) Workload
}

// Suite is a list of families, those with the shortest workloads first. It is safe for concurrent use.
type Suite []Family

var suites = map[string]func() Suite{
	Quick: sync.OnceValue(func() Suite { return newSuite(append(listQuickFamilies(), newFirstServerFamily())) }),
	Full:  sync.OnceValue(func() Suite { return newSuite(append(listQuickFamilies(), listFurtherFamilies()...)) }),
}

func listQuickFamilies() []Family {
	return []Family{
		repeatOnEveryModel(newDataFamily(1)), repeatOnEveryModel(newNameFamily(1)),
		repeatOnEveryModel(newStartupFamily("startup", 2)), newFirstNameFamily(1), newFirstNameFamily(3), newCheckpointFamily(),
		repeatOnEveryModel(newDataFamily(2)), newNameFamily(2), newLargeFamily(),
		repeatOnEveryModel(newDataRaceFamily(1, 1)), newNameRaceFamily(1, 1),
		newDataFamily(3), newNeutralFamily(),
		newRandomDataFamily("data-random", 1000), newRandomNameFamily("names-random", 1200),
		newChainFamily("names-chain", 3000), newLoopFamily("names-loop", 600), newLayoutFamily(),
		useUnorderedMetadata(newNameFamily(2)),
		newAlternationFamily("alternation", 800), repeatOnEveryModel(newRemovalFamily(1)), newCapacityFamily(),
	}
}

func listFurtherFamilies() []Family {
	return []Family{
		repeatOnEveryModel(newNameFamily(2)), repeatOnEveryModel(newDataFamily(3)),
		repeatOnEveryModel(newStartupFamily("more-startup", 50)), repeatOnEveryModel(newFirstNameFamily(4)),
		repeatOnEveryModel(newCheckpointFamily()), repeatOnEveryModel(newLargeFamily()),
		repeatOnEveryModel(newNameRaceFamily(1, 1)), repeatOnEveryModel(newDataRaceFamily(2, 1)),
		newRandomDataFamily("data-more-random", 100_000), newRandomNameFamily("names-more-random", 200_000),
		newChainFamily("names-more-chain", 200_000), newLoopFamily("names-more-loop", 20_000), repeatOnEveryModel(newLayoutFamily()),
		newAlternationFamily("more-alternation", 100_000), repeatOnEveryModel(newRemovalFamily(2)),
		newDataRaceFamily(2, 2), newNameRaceFamily(2, 1),
		repeatOnEveryModel(newNameFamily(3)), repeatOnEveryModel(newDataFamily(4)), newFirstServerFamily(),
	}
}

func newSuite(families []Family) Suite {
	for index := 1; index < len(families); index++ {
		families[index].Start = families[index-1].Start + families[index-1].Count
	}
	return families
}

// GetSuite returns the suite with the given name.
func GetSuite(name string) (Suite, error) {
	if suites[name] == nil {
		return nil, fmt.Errorf("the suite %q is neither %q nor %q", name, Quick, Full)
	}
	return suites[name](), nil
}

// GetWorkloadCount returns the number of workloads.
func (s Suite) GetWorkloadCount() int { return s[len(s)-1].Start + s[len(s)-1].Count }

// GetWorkload returns the workload with the given index, which must be below GetWorkloadCount.
func (s Suite) GetWorkload(index int) Workload {
	for index >= s[0].Start+s[0].Count {
		s = s[1:]
	}
	family := s[0]
	if family.isAppended {
		index, family.Start = index-family.Start, 0
	}
	random := rand.New(rand.NewPCG(uint64(index), Version))
	buildIndex, disks := family.locateWorkload(index - family.Start)
	workload := family.build(buildIndex, random)
	workload.Disks = cmp.Or(workload.Disks, disks)
	workload.Name, workload.Seed = family.Name+"-"+cmp.Or(workload.Name, fmt.Sprint(index-family.Start)), random.Uint64N(1000)
	workload.Script = workload.formatHeader() + workload.Script
	return workload
}
