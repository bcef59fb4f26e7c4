package suite

import (
	"embed"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

//go:embed faults/*.star killed_ranks/*.star
var faultScripts embed.FS

// retryFunction lets a workload continue after an error, so that its later calls meet the state which the error has left.
const retryFunction = `
def retry_call(io, function, *arguments):
    if io.attempt(function, *arguments):
        io.attempt(function, *arguments)

def replace_handle(io, file, open_file):
    files = [file]
    io.attempt(lambda: files.append(open_file()))
    return files[-1]
`

var faultSuites = map[string]func() Suite{
	Quick: sync.OnceValue(func() Suite { return newSuite(append(listQuickFaultFamilies(), newKilledRankFamily())) }),
	Full: sync.OnceValue(func() Suite {
		return newSuite(slices.Concat(listQuickFaultFamilies(), listFurtherFaultFamilies(), []Family{newKilledRankFamily()}))
	}),
}

// GetFaultSuite returns the workloads that the suite with the given valid name runs with faults.
func GetFaultSuite(name string) Suite { return faultSuites[name]() }

func listQuickFaultFamilies() []Family {
	models := persistence.GetModelNames()
	return append([]Family{
		newFaultFamily("faults", newFaultScriptFamily("faults"), "unordered"),
		newFaultFamily("faults-data1", continueAfterErrors(newDataFamily(1), 1), models...),
		newFaultFamily("faults-names1", continueAfterErrors(newNameFamily(1), 1), models...),
		sampleFaults("faults-removal1", newRemovalFamily(1), 6, 12, weakMetadataModels...),
		sampleFaults("faults-first-names3", newFirstNameFamily(3), 4, 24, models...),
	}, listSampledFamilies("faults-", 1)...)
}

// listSampledFamilies returns random workloads with some of their faults. scale multiplies their numbers.
func listSampledFamilies(prefix string, scale int) []Family {
	models := persistence.GetModelNames()
	return []Family{
		sampleFaults(prefix+"data-sequences", newDependentFamily(1000*scale, newDataStart, false), 8, 20, models...),
		sampleFaults(prefix+"name-sequences", newDependentFamily(800*scale, newNameStart, false), 8, 16, weakMetadataModels...),
		sampleFaults(prefix+"data-races", newDependentFamily(400*scale, newDataStart, true), 8, 8, models...),
		sampleFaults(prefix+"name-races", newDependentFamily(400*scale, newNameStart, true), 8, 6, weakMetadataModels...),
		sampleFaults(prefix+"checkpoints", newShortCheckpointFamily(scale), 8, 6, weakMetadataModels...),
	}
}

func listFurtherFaultFamilies() (families []Family) {
	models := persistence.GetModelNames()
	for _, model := range models {
		for _, family := range []Family{newFaultScriptFamily("faults"), continueAfterErrors(newDataFamily(1), 1), continueAfterErrors(newNameFamily(1), 1)} {
			families = append(families, newFaultFamily(fmt.Sprintf("faults-%s-%s", family.Name, model), family, model))
		}
	}
	return slices.Concat(families, listSampledFamilies("faults-more-", 50), []Family{
		newFaultFamily("faults-data2", continueAfterErrors(newDataFamily(2), 1), models...),
		newFaultFamily("faults-names2", continueAfterErrors(newNameFamily(2), 1), models...),
		newFaultFamily("faults-data-race11", newDataRaceFamily(1, 1), models...),
		newFaultFamily("faults-names-race11", newNameRaceFamily(1, 1), models...),
	})
}

// newFaultFamily gives the workloads of family one of models each, in turn. Whole pages keep the crash images few.
func newFaultFamily(name string, family Family, models ...string) Family {
	return Family{Name: name, Count: family.Count, RangeLength: 1, build: func(index int, random *rand.Rand) Workload {
		workload, model := family.build(index, random), models[index%len(models)]
		workload.Disks, workload.Script = Disks{model, model, trace.PageSize}, workload.Script+retryFunction
		return workload
	}}
}

// newKilledRankFamily follows all other families, whose random workloads depend on their indexes.
func newKilledRankFamily() Family {
	family := newFaultFamily("faults-killed-ranks", newFaultScriptFamily("killed_ranks"), "unordered")
	family.isAppended = true
	return family
}

func newFaultScriptFamily(directory string) Family {
	entries, _ := faultScripts.ReadDir(directory) // The directory is embedded.
	return Family{Name: "scripts", Count: len(entries), build: func(index int, _ *rand.Rand) Workload {
		script, _ := faultScripts.ReadFile(directory + "/" + entries[index].Name())
		return Workload{Name: strings.TrimSuffix(entries[index].Name(), ".star"), Script: string(script)}
	}}
}

// clientCall matches a statement that calls the file system and assigns nothing, with what precedes it.
var clientCall = regexp.MustCompile(`(    |== \d: |; )((?:io\.|write_file\()[^;\n]*)`)

// reopeningCall matches a later assignment of a handle. Another rank can have renamed its file.
var reopeningCall = regexp.MustCompile(`([:;] file = )(io\.[^;\n]*)`)

// continueAfterErrors returns family with ranks that catch the error of each call. They repeat a failed sync, and any other
// call in one of retryPeriod cases.
func continueAfterErrors(family Family, retryPeriod int) Family {
	build := family.build
	family.build = func(index int, random *rand.Rand) Workload {
		workload := build(index, random)
		before, body, _ := strings.Cut(workload.Script, "def run")
		body = reopeningCall.ReplaceAllString(body, "${1}replace_handle(io, file, lambda: $2)")
		workload.Script = before + "def run" + clientCall.ReplaceAllStringFunc(body, func(statement string) string {
			isCollective := strings.Contains(statement, "io.barrier") || strings.Contains(statement, "io.attempt")
			if !isCollective && (strings.Contains(statement, "io.fsync") || random.IntN(retryPeriod) == 0) {
				return clientCall.ReplaceAllString(statement, "${1}retry_call(io, lambda: $2)")
			}
			return clientCall.ReplaceAllString(statement, "${1}io.attempt(lambda: $2)")
		})
		return workload
	}
	return family
}

// sampleFaults is newFaultFamily with sampleSize of the faults of each workload. The workloads of one range share a sampler.
func sampleFaults(name string, family Family, sampleSize, rangeLength int, models ...string) Family {
	sampled := newFaultFamily(name, continueAfterErrors(family, 2), models...)
	build := sampled.build
	sampled.RangeLength, sampled.build = rangeLength, func(index int, random *rand.Rand) Workload {
		workload := build(index, random)
		workload.FaultSampleSize = sampleSize
		return workload
	}
	return sampled
}
