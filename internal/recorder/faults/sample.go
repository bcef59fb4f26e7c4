package faults

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/sdk/trace"
)

// Origin is the code that makes an event or a disk call of a server.
type Origin struct {
	// CallName is that of the client call, or empty.
	CallName string
	// Site is zero for a message, and LibrarySite unless a library has made the client call.
	Site, LibrarySite trace.Site
}

// NewOrigin returns the Origin of site in the call of t with the given index, which may be trace.None.
func NewOrigin(t *trace.Trace, call int32, site trace.Site) Origin {
	origin := Origin{Site: site}
	if call != trace.None {
		if origin.CallName = t.Calls[call].Name; t.Calls[call].Parent != trace.None {
			origin.LibrarySite = t.Sites[t.Calls[call].Site]
		}
	}
	return origin
}

// faultClass is equal for the faults that meet the same code in the same way, also in different workloads.
type faultClass struct {
	Origin
	// role is the name of a restarted server with 0 for its number.
	kind, role                  string
	effect                      Effect
	hasImage, isKill, hasPauses bool
}

// listClasses returns the class of each of faults. That of a restart has the origin of the server's previous event.
func listClasses(baseline *Execution, faults []Fault) (classes []faultClass) {
	t := baseline.Trace
	origins := slices.Repeat([][]Origin{{{}}}, len(t.Processes))
	for _, event := range t.Events {
		var site trace.Site
		if event.Site != trace.None {
			site = t.Sites[event.Site]
		}
		origins[event.Process] = append(origins[event.Process], NewOrigin(t, event.Call, site))
	}
	for _, f := range faults {
		class := faultClass{kind: f.Kind, effect: f.Effect, hasImage: f.Image != nil, isKill: f.Image != nil && f.Image.IsKill, hasPauses: f.HasPauses}
		switch f.Kind {
		case IOError:
			class.Origin = baseline.DiskCalls[f.Position].Origin
		case ServerRestart:
			class.Origin, class.role = origins[f.Process][f.Position], numbered.GetShape(t.Processes[f.Process])
		}
		classes = append(classes, class)
	}
	return classes
}

// Sampler selects faults of successive workloads. It counts the workloads that have had each class.
type Sampler map[faultClass]float64

// SelectSample returns size of faults, which are those of baseline, at random. A ServerLoss stays the first. The probability of
// a class grows with the square root of its size, and falls with the number of workloads that have had it, so that rare code
// is not displaced by the many images of a large write.
func (s Sampler) SelectSample(baseline *Execution, faults []Fault, size int) (sample []Fault) {
	classes, classSizes := listClasses(baseline, faults), map[faultClass]float64{}
	for _, class := range classes {
		if classSizes[class]++; classSizes[class] == 1 {
			s[class]++
		}
	}
	random := rand.New(rand.NewPCG(baseline.Trace.Workload.Seed, uint64(len(faults))))
	indexes, keys := make([]int, len(faults)), make([]float64, len(faults))
	for index, class := range classes {
		if indexes[index] = index; class.kind != ServerLoss {
			keys[index] = random.ExpFloat64() * math.Sqrt(classSizes[class]) * s[class]
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	for _, index := range indexes[:min(size, len(indexes))] {
		sample = append(sample, faults[index])
	}
	return sample
}
