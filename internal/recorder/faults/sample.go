package faults

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// faultClass is equal for faults that differ only in their position, server and lost disk calls.
type faultClass struct {
	kind                       string
	op                         trace.Op
	effect                     Effect
	hasImage, isKill, isPaused bool
}

func (f Fault) getClass(baseline *Execution) faultClass {
	class := faultClass{kind: f.Kind, effect: f.Effect, hasImage: f.Image != nil, isKill: f.Image != nil && f.Image.IsKill, isPaused: f.HasPauses}
	if f.Kind == IOError {
		class.op = baseline.DiskCalls[f.Position].Op
	}
	return class
}

// SelectSample retains size of the faults of baseline, at random. The share of a class grows with the square root of its size, so
// that the many images of one large write do not displace the only failure of a sync.
func (l *FaultList) SelectSample(baseline *Execution, size int) {
	classSizes, keys := map[faultClass]float64{}, make([]float64, len(l.Faults))
	for _, fault := range l.Faults {
		classSizes[fault.getClass(baseline)]++
	}
	random := rand.New(rand.NewPCG(baseline.Trace.Workload.Seed, uint64(len(l.Faults))))
	indexes := make([]int, len(l.Faults))
	for index, fault := range l.Faults {
		if indexes[index] = index; fault.Kind != ServerLoss {
			keys[index] = random.ExpFloat64() * math.Sqrt(classSizes[fault.getClass(baseline)])
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	var sample []Fault
	for _, index := range indexes[:min(size, len(indexes))] {
		sample = append(sample, l.Faults[index])
	}
	l.Faults = sample
}
