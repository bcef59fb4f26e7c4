package suite

import (
	"math/rand/v2"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

// Disks describes the disks of the servers.
type Disks struct {
	MetadataModel, StorageModel string
	SectorSize                  int
}

// smallSectorOdds is the number of workloads per workload with 512-byte sectors, which has eight times the nodes.
const smallSectorOdds = 12

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawDisks selects the models of the two kinds of server independently, the default one twice as often as another.
func drawDisks(random *rand.Rand) Disks {
	models := append(persistence.GetModelNames(), trace.DefaultModel)
	disks := Disks{drawElement(random, models...), drawElement(random, models...), trace.PageSize}
	if random.IntN(smallSectorOdds) == 0 {
		disks.SectorSize = trace.MinSectorSize
	}
	return disks
}

// repeatOnEveryModel returns the family that has each workload of family once per persistence model.
func repeatOnEveryModel(family Family) Family {
	models, build := persistence.GetModelNames(), family.build
	family.Name, family.Count = family.Name+"-models", family.Count*len(models)
	family.build = func(index int, random *rand.Rand) Workload {
		workload := build(index/len(models), random)
		workload.MetadataModel, workload.StorageModel = models[index%len(models)], models[index%len(models)]
		return workload
	}
	return family
}
