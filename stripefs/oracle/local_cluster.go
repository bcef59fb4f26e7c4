package oracle

import (
	"strconv"
	"time"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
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
	run := func(context task.Context, key string) error {
		server, _ := strconv.Atoi(key)
		_, err := h.startServer(server, context)
		return err
	}
	return task.Phase{Name: startPhase, Layer: task.Filesystem, AllowsWrites: true, IsPrerequisite: true, Keys: keys, Run: run}
}

func (h *history) startServer(server int, disks stripefs.Disks) (wire.Handler, error) {
	handler, err := stripefs.StartServer(server, disks.GetDisk(server), h.trace.Servers[server].Model)
	return handler, attributeError(wrapError(err, damageStartFailed, stripefs.GetServerName(server)), stripefs.StartServer)
}

// localRank is the only rank of an untraced job. It starts each server on disks at its first request.
type localRank struct {
	history  *history
	disks    stripefs.Disks
	handlers [stripefs.ServerCount]wire.Handler
}

func (r *localRank) Exchange(requests []wire.Request) (responses [][]byte, err error) {
	responses = make([][]byte, len(requests))
	for index, request := range requests {
		handler := &r.handlers[request.Server]
		if *handler == nil {
			if *handler, err = r.history.startServer(request.Server, r.disks); err != nil {
				return nil, err
			}
		}
		if responses[index], err = (*handler)(request.Message); err != nil {
			return nil, err
		}
	}
	return responses, nil
}

func (*localRank) AllGather(_ string, value []byte) ([][]byte, error) { return [][]byte{value}, nil }

func (*localRank) GetIndex() int                 { return 0 }
func (*localRank) GetCount() int                 { return 1 }
func (*localRank) Sleep(time.Duration)           {}
func (*localRank) BeginCall(string, record.Site) {}
func (*localRank) EndCall(record.Call, bool)     {}
func (*localRank) Mark(string)                   {}
