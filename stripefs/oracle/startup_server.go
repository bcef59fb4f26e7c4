package oracle

import (
	"bytes"
	"context"
	"errors"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
)

const (
	// clusterID replaces the random ID of a production cluster.
	clusterID = "ORACLE"
	// startPrefix begins the request that kills a server and starts it. One byte follows: the number
	// of changes and syncs after which the start is killed too, or noKill.
	startPrefix = "\xfestart"
	noKill      = 255
)

var errKilled = errors.New("the server has been killed")

// startMember starts a server as `stripefs serve` does.
func (h *history) startMember(server int, local disk.Disk, process *serverProcess, newClusterID string) (wire.Handler, error) {
	process.peers = stripefs.NewMemberNetwork(peerNetwork{process.Host})
	handler, err := stripefs.StartMember(server, local, process, h.trace.Servers[server].Model, newClusterID)
	return handler, attributeError(wrapError(err, damageStartFailed, stripefs.GetServerName(server)), stripefs.StartMember)
}

type startFunction = func(server int, local disk.Disk, process *serverProcess, newClusterID string) (wire.Handler, error)

// startHandler starts a server without the backup and the boot verifier, which would refuse a kill of all servers at once.
func (h *history) startHandler(server int, local disk.Disk, process *serverProcess, _ string) (wire.Handler, error) {
	process.peers = peerNetwork{process.Host}
	return h.startServer(server, local, process)
}

// serverProcess is the wire.Host of a server from one start to the next kill.
type serverProcess struct {
	wire.Host
	peers    wire.Network
	handler  wire.Handler
	isKilled bool
	// taskCount is the number of requests and timers in progress.
	taskCount int
}

func (p *serverProcess) Exchange(requests []wire.Request) ([][]byte, error) {
	return p.peers.Exchange(requests)
}

func (p *serverProcess) StartTimer(delay time.Duration, task func() error) {
	p.Host.StartTimer(delay, func() error {
		if p.isKilled {
			return nil
		}
		p.taskCount++
		defer func() { p.taskCount-- }()
		return task()
	})
}

type peerNetwork struct{ wire.Host }

func (peerNetwork) Sleep(time.Duration) {}

// restartableServer is a recorded server that starts on request.
type restartableServer struct {
	start   startFunction
	index   int
	disk    disk.Disk
	host    wire.Host
	process *serverProcess
}

func (s *restartableServer) handleMessage(message []byte) ([]byte, error) {
	if callLimit, isStart := bytes.CutPrefix(message, []byte(startPrefix)); isStart {
		if err := s.host.WaitUntil(func() bool { return s.process.taskCount == 0 }); err != nil {
			return nil, err
		}
		return message, s.replaceProcess(int(callLimit[0]))
	}
	if err := s.host.WaitUntil(func() bool { return s.process.handler != nil }); err != nil {
		return nil, err
	}
	s.process.taskCount++
	defer func() { s.process.taskCount-- }()
	return s.process.handler(message)
}

// replaceProcess kills the server and starts it. It kills the start after callLimit changes and syncs.
func (s *restartableServer) replaceProcess(callLimit int) (err error) {
	process, callCount := &serverProcess{Host: s.host}, 0
	s.process.isKilled, s.process = true, process
	defer func() {
		if process.isKilled {
			_ = recover()
		}
	}()
	observed := &disk.Observed{Inner: s.disk, Observe: func(call disk.Call) {
		if call.IsWrite || call.IsSync() {
			callCount++
		}
		if process.handler == nil && callLimit != noKill && callCount > callLimit {
			process.isKilled = true
			panic(errKilled)
		}
	}}
	process.handler, err = s.start(s.index, observed, process, clusterID)
	return err
}

// recordMembers records one rank on servers that do not run until it calls restartServers.
func (c *restartedCluster) recordMembers(start startFunction, setup, run func(record.Rank) error) (*trace.Trace, error) {
	newServer := func(server int, local disk.Disk, host wire.Host) (wire.Handler, error) {
		return (&restartableServer{start, server, local, host, new(serverProcess)}).handleMessage, nil
	}
	job := record.Job{RankCount: 1, Setup: setup, Run: run}
	return record.RecordRestart(context.Background(), c.trace.Servers, c.wrapDisks(), newServer, job)
}

// restartServers kills and starts all servers. getCallLimit returns the argument of replaceProcess.
func restartServers(network wire.Network, getCallLimit func(server int) byte) error {
	requests := make([]wire.Request, stripefs.ServerCount)
	for server := range requests {
		requests[server] = wire.Request{Server: server, Message: append([]byte(startPrefix), getCallLimit(server))}
	}
	_, err := network.Exchange(requests)
	return err
}

func getNoCallLimit(int) byte { return noKill }
