package suite

import (
	"fmt"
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
	family.Name, family.Count, family.isOnEveryModel = family.Name+"-models", family.Count*len(persistence.GetModelNames()), true
	return family
}

// useUnorderedMetadata returns family on metadata disks that order no names. A bug may need those and one exact sequence.
func useUnorderedMetadata(family Family) Family {
	family.Name, family.metadataModels = family.Name+"-unordered", []string{"unordered"}
	return family
}

// shuffleFactor is a prime above every count, so multiplying by it permutes the indexes of a family.
const shuffleFactor = 1_000_000_007

// locateWorkload returns the argument of f.build and the disks for an index in f. The workloads of one range differ
// widely and have equal disks, so that they can share the representatives of their restarts.
func (f *Family) locateWorkload(index int) (buildIndex int, disks Disks) {
	count, disks := f.Count, drawDisks(rand.New(rand.NewPCG(uint64(f.Start), uint64(index/f.RangeLength))))
	if len(f.metadataModels) > 0 {
		disks.MetadataModel = f.metadataModels[index/f.RangeLength%len(f.metadataModels)]
	}
	if models := persistence.GetModelNames(); f.isOnEveryModel {
		count /= len(models)
		disks.MetadataModel, disks.StorageModel = models[index/count], models[index/count]
	}
	return index * shuffleFactor % count, disks
}

// The numbers of servers that the workload language assumes.
const metadataServerCount, storageServerCount = 2, 10

// ListServers returns the metadata servers and then the storage servers.
func (d Disks) ListServers() (servers []trace.Server) {
	for index := range metadataServerCount {
		servers = append(servers, trace.Server{Name: fmt.Sprint("metadata", index), Model: d.MetadataModel, SectorSize: d.SectorSize})
	}
	for index := range storageServerCount {
		servers = append(servers, trace.Server{Name: fmt.Sprint("storage", index), Model: d.StorageModel, SectorSize: d.SectorSize})
	}
	return servers
}
