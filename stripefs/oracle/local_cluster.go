package oracle

import (
	"path"
	"strconv"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/payload"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
)

// startPhase has one task per server, which starts it. The other phases then read what a client would.
const startPhase = "oracle-start"

func (h *history) buildStartPhase() task.Phase {
	keys := make([]string, stripefs.ServerCount)
	for server := range keys {
		keys[server] = strconv.Itoa(server)
	}
	isServerFile := map[string]bool{}
	for index := range h.trace.Setup {
		if event := &h.trace.Setup[index]; event.Op == trace.Create && path.Dir(event.Path) == "/" {
			isServerFile[event.Path] = true
		}
	}
	run := func(context task.Context, key string) error {
		server, _ := strconv.Atoi(key)
		_, err := h.startServer(server, uncountedDisk{context.GetDisk(server), isServerFile}, h.newLocalRank(context))
		return err
	}
	return task.Phase{Name: startPhase, Layer: task.Filesystem, AllowsWrites: true, IsPrerequisite: true, Keys: keys, Run: run}
}

// uncountedDisk keeps the attributes of a server's top-level files, in which it counts its starts. A
// later phase starts the server again, and an extra start would hide a count that the crash has set back.
type uncountedDisk struct {
	disk.Disk
	isServerFile map[string]bool
}

func (d uncountedDisk) SetAttribute(name, attribute, value string) error {
	if d.isServerFile[name] {
		return nil
	}
	return d.Disk.SetAttribute(name, attribute, value)
}

func (h *history) startServer(server int, local disk.Disk, host wire.Host) (wire.Handler, error) {
	handler, err := stripefs.StartServer(server, local, host, h.trace.Servers[server].Model)
	return handler, attributeError(wrapError(err, damageStartFailed, stripefs.GetServerName(server)), stripefs.StartServer)
}

// localRank is the only rank of an untraced job. It starts each server on disks at its first request.
type localRank struct{ wire.LocalCluster }

func (h *history) newLocalRank(disks stripefs.Disks) *localRank {
	rank := new(localRank)
	rank.StartServer = func(server int) (wire.Handler, error) {
		return h.startServer(server, disks.GetDisk(server), rank)
	}
	return rank
}

// temporaryRank is a localRank whose servers end together, and so receive their long requests in one arena.
type temporaryRank struct {
	*localRank
	messages payload.Arena
}

// useTemporarySession passes use a session on disks, which is invalid afterwards.
func (h *history) useTemporarySession(disks stripefs.Disks, use func(*stripefs.Session) error) error {
	rank := &temporaryRank{localRank: h.newLocalRank(disks)}
	defer rank.messages.Release()
	return use(stripefs.NewSession(rank))
}

// AcceptPieces implements wire.PieceNetwork.
func (*temporaryRank) AcceptPieces() {}

func (r *temporaryRank) Exchange(requests []wire.Request) ([][]byte, error) {
	joined := make([]wire.Request, len(requests))
	for index, request := range requests {
		joined[index] = request.JoinPieces(&r.messages)
	}
	return r.localRank.Exchange(joined)
}

func (*localRank) AllGather(_ string, value []byte) ([][]byte, error) { return [][]byte{value}, nil }

func (*localRank) GetIndex() int                 { return 0 }
func (*localRank) GetCount() int                 { return 1 }
func (*localRank) BeginCall(string, record.Site) {}
func (*localRank) EndCall(record.Call, bool)     {}
func (*localRank) Mark(string)                   {}
