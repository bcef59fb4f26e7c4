package oracle

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

const damageCopiesDiffer, damageNoCopy = "copies differ", "data unreadable without a server"

// survivingDisks lacks the disk of lostServer, unless that is 0. It notes the servers that are used.
type survivingDisks struct {
	stripefs.Disks
	lostServer int
	isUsed     [stripefs.ServerCount]bool
}

func (d *survivingDisks) GetDisk(server int) disk.Disk {
	if d.isUsed[server] = true; server == d.lostServer && server != 0 {
		return disk.Unreadable{Disk: d.Disks.GetDisk(server), Err: syscall.EIO}
	}
	return d.Disks.GetDisk(server)
}

// hasFailover reports whether a read continues on another storage server after an error. Its result must then be right,
// whatever the target declares.
var hasFailover = sync.OnceValue(func() bool {
	disks := &survivingDisks{Disks: task.Restart{Disks: slices.Repeat([]disk.Disk{disk.Unreadable{Err: syscall.EIO}}, stripefs.ServerCount)}}
	_ = stripefs.NewLocalClient(disks).ReadSparse(stripefs.Entry{Kind: disk.File, Layout: stripefs.GetDefaultLayout()}, make([]byte, 1), 0)
	usedCount := 0
	for _, isUsed := range disks.isUsed[stripefs.MetadataServerCount:] {
		if isUsed {
			usedCount++
		}
	}
	return usedCount > 1
})

// checkCopies requires that a read gives recovered without any one of the storage servers that it uses.
func checkCopies(context task.Context, file *object, handle stripefs.Entry, offset int64, recovered string) error {
	all, buffer := &survivingDisks{Disks: context}, make([]byte, len(recovered))
	if err := stripefs.NewLocalClient(all).ReadSparse(handle, buffer, offset); err != nil {
		return err
	}
	for server := stripefs.MetadataServerCount; server < stripefs.ServerCount; server++ {
		if !all.isUsed[server] {
			continue
		}
		err := stripefs.NewLocalClient(&survivingDisks{Disks: context, lostServer: server}).ReadSparse(handle, buffer, offset)
		if err == nil && string(buffer) == recovered || err != nil && !stripefs.ToleratesLostStorageServer {
			continue
		}
		expected := "the same bytes without " + stripefs.GetServerName(server)
		if err != nil {
			return newFailure(damageNoCopy, file.path, expected, fmt.Sprintf("the error %q", err))
		}
		return newFailure(damageCopiesDiffer, file.path, expected, "other bytes")
	}
	return nil
}

// survivingContext is the Context of a recovery task without the objects of lostServer.
type survivingContext struct {
	task.Context
	lostServer int
}

func (c survivingContext) GetDisk(server int) disk.Disk {
	return (&survivingDisks{Disks: c.Context, lostServer: c.lostServer}).GetDisk(server)
}

func (c survivingContext) SpawnForEachName(phase, keyPrefix string, server int, directory string) error {
	if server == c.lostServer {
		return syscall.EIO
	}
	return c.Context.SpawnForEachName(phase, keyPrefix, server, directory)
}

// buildLostServerProgram requires legal data from the survivors of a crash that destroys lostServer. Recovery omits
// the repairs that need that server, so a copy that only they would complete is found.
func buildLostServerProgram(t trace.Indexed, lostServer int) (task.Program, error) {
	h := newHistory(t, commitContract)
	h.resolveFailedCalls(uint64(stripefs.RootID), true)
	if err := h.indexCalls(uint64(stripefs.RootID)); err != nil { // The execution without the loss reports that.
		return stripefs.GetRecoveryProgram(), nil
	}
	program, repairs := stripefs.GetRecoveryProgram(), stripefs.GetRecoveryPhases()
	for index, phase := range program.Recovery {
		if slices.ContainsFunc(repairs, func(repair task.Phase) bool { return repair.Name == phase.Name }) {
			program.Recovery[index].Run = func(context task.Context, key string) error {
				if err := phase.Run(survivingContext{context, lostServer}, key); !errors.Is(err, syscall.EIO) {
					return err
				}
				return nil
			}
		}
	}
	program.Oracle = h.buildContractPhases()
	program.Oracle[len(program.Oracle)-1].Run = func(context task.Context, encodedKey string) error {
		key := decodeKey(encodedKey)
		if key.kind != dataTask {
			return nil
		}
		handle, err := stripefs.ParseEntry(key.text)
		h.checkSurvivingData(survivingContext{context, lostServer}, h.objectList[key.numbers[0]], handle)
		return err
	}
	return program, nil
}

func (h *history) checkSurvivingData(survivors survivingContext, file *object, handle stripefs.Entry) {
	reader, offsets := h.newSectorReader(handle), h.listPieceOffsets(&file.content, file.content.writtenEnd)
	survivors.ForEach(len(offsets)-1, func(context task.Context, index int) error {
		offset := offsets[index]
		recovered, err := reader.ReadPiece(survivingContext{context, survivors.lostServer}, offset, min(offsets[index+1]-offset, h.sectorSize))
		if err != nil {
			return wrapError(err, damageNoCopy, file.path)
		}
		return judge{history: h, context: context}.checkSector(file, offset, viewBytes(recovered))
	})
}
