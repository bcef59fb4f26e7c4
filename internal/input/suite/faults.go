package suite

import (
	"embed"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

//go:embed faults/*.star
var faultScripts embed.FS

// retryFunction lets a workload continue after an error, so that its later calls meet the state which the error has left.
const retryFunction = `
def retry_call(io, function, *arguments):
    if io.attempt(function, *arguments):
        io.attempt(function, *arguments)
`

var faultSuites = map[string]func() Suite{
	Quick: sync.OnceValue(func() Suite { return newSuite(listQuickFaultFamilies()) }),
	Full:  sync.OnceValue(func() Suite { return newSuite(append(listQuickFaultFamilies(), listFurtherFaultFamilies()...)) }),
}

// GetFaultSuite returns the short workloads that the suite with the given valid name runs with every fault.
func GetFaultSuite(name string) Suite { return faultSuites[name]() }

func listQuickFaultFamilies() []Family {
	models := persistence.GetModelNames()
	return []Family{
		newFaultFamily("faults", newFaultScriptFamily(false), trace.DefaultModel), // The library's crash states there are among those on unordered.
		newFaultFamily("faults-unordered", newFaultScriptFamily(true), "unordered"),
		newFaultFamily("faults-data1", addRetries(newDataFamily(1)), models...),
		newFaultFamily("faults-names1", addRetries(newNameFamily(1)), models...),
	}
}

func listFurtherFaultFamilies() (families []Family) {
	models := persistence.GetModelNames()
	for _, model := range models {
		for _, family := range []Family{newFaultScriptFamily(true), addRetries(newDataFamily(1)), addRetries(newNameFamily(1))} {
			families = append(families, newFaultFamily(fmt.Sprintf("faults-%s-%s", family.Name, model), family, model))
		}
	}
	return append(families,
		newFaultFamily("faults-data2", addRetries(newDataFamily(2)), models...),
		newFaultFamily("faults-names2", addRetries(newNameFamily(2)), models...),
		newFaultFamily("faults-data-race11", newDataRaceFamily(1, 1), models...),
		newFaultFamily("faults-names-race11", newNameRaceFamily(1, 1), models...),
	)
}

// newFaultFamily gives the workloads of family one of models each, in turn. Whole pages keep the crash images few.
func newFaultFamily(name string, family Family, models ...string) Family {
	return Family{Name: name, Count: family.Count, RangeLength: 1, build: func(index int, random *rand.Rand) Workload {
		workload, model := family.build(index, random), models[index%len(models)]
		workload.Disks, workload.Script = Disks{model, model, trace.PageSize}, workload.Script+retryFunction
		return workload
	}}
}

func newFaultScriptFamily(hasCheckpoints bool) Family {
	entries, _ := faultScripts.ReadDir("faults") // The directory is embedded.
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return !hasCheckpoints && strings.HasPrefix(entry.Name(), "checkpoint") })
	return Family{Name: "scripts", Count: len(entries), build: func(index int, _ *rand.Rand) Workload {
		script, _ := faultScripts.ReadFile("faults/" + entries[index].Name())
		return Workload{Name: strings.TrimSuffix(entries[index].Name(), ".star"), Script: string(script)}
	}}
}

// addRetries returns family with retry_call around each statement of run that assigns nothing.
func addRetries(family Family) Family {
	build := family.build
	family.build = func(index int, random *rand.Rand) Workload {
		const header = "def run(io, rank):\n"
		workload := build(index, random)
		before, body, _ := strings.Cut(workload.Script, header)
		statements := slices.Collect(strings.Lines(strings.ReplaceAll(body, "); ", ")\n    ")))
		for index, statement := range statements {
			if function, arguments, _ := strings.Cut(strings.TrimSpace(statement), "("); !strings.Contains(function, "=") {
				statements[index] = fmt.Sprintf("    retry_call(io, %s, %s\n", function, arguments)
			}
		}
		workload.Script = before + header + strings.Join(statements, "")
		return workload
	}
	return family
}
