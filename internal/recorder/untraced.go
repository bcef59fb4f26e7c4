package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/sdk/wire"
)

// RunUntraced runs job in real time against the untraced servers at addresses. The ranks run in
// parallel, each with its own connections, and job.Seed is ignored.
func RunUntraced(ctx context.Context, key *wire.Key, addresses []string, job Job) error {
	if err := job.validateFields(); err != nil {
		return err
	}
	if err := checkServers(ctx, key, addresses); err != nil {
		return err
	}
	if job.Setup != nil {
		if err := runUntracedRanks(ctx, key, addresses, 1, job.Setup); err != nil {
			return err
		}
	}
	return runUntracedRanks(ctx, key, addresses, job.RankCount, job.Run)
}

// restartTimeout is how long checkServers waits for a server that is down while another one is running.
const restartTimeout = 5 * time.Second

// checkServers returns an error unless each of addresses has accepted a connection with key. From then on a server
// that does not answer is down, and not a wrong address, so the ranks wait for it.
func checkServers(ctx context.Context, key *wire.Key, addresses []string) error {
	for pending, deadline := addresses, time.Now().Add(restartTimeout); ; time.Sleep(restartTimeout / 100) {
		var failed []string
		var firstErr error
		for _, address := range pending {
			network, err := key.Dial(ctx, []string{address})
			if err == nil {
				_ = network.Close() // It has sent no request.
				continue
			}
			isClosed := func(cause error) bool { return errors.Is(err, cause) }
			if !slices.ContainsFunc([]error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF, io.ErrUnexpectedEOF}, isClosed) {
				return err
			}
			failed, firstErr = append(failed, address), cmp.Or(firstErr, err)
		}
		if pending = failed; len(pending) == 0 || len(pending) == len(addresses) || time.Now().After(deadline) {
			return firstErr
		}
	}
}

func runUntracedRanks(ctx context.Context, key *wire.Key, addresses []string, rankCount int, run func(Rank) error) error {
	group, ctx := errgroup.WithContext(ctx)
	peers := &peerGroup{rankCount: rankCount, cancelled: ctx.Done()}
	for index := range rankCount {
		group.Go(func() error {
			network, err := key.DialAvailable(ctx, addresses)
			if err != nil {
				return cmp.Or(context.Cause(ctx), err)
			}
			defer network.Close()
			if err := context.Cause(ctx); err != nil {
				return err
			}
			if err := run(&untracedRank{Network: network, index: index, peers: peers}); err != nil {
				return fmt.Errorf("%w (rank %d)", err, index)
			}
			return peers.leaveGroup(index)
		})
	}
	return group.Wait()
}

// peerGroup implements the collective calls of ranks that are goroutines.
type peerGroup struct {
	rankCount int
	cancelled <-chan struct{}

	mutex sync.Mutex
	// current is the collective call that some ranks have entered, and finished is closed at its end.
	current  *gather
	finished chan struct{}
	// deadlock is set once a rank has returned, and is the result of any later collective call.
	deadlock error
}

func (g *peerGroup) leaveGroup(index int) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.deadlock = fmt.Errorf("deadlock: rank %d has returned without joining a collective call", index)
	if g.current != nil {
		return g.deadlock
	}
	return nil
}

// joinGather returns the values, which are complete when finished is closed.
func (g *peerGroup) joinGather(index int, name string, value []byte) (values [][]byte, finished <-chan struct{}, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.deadlock != nil {
		return nil, nil, g.deadlock
	}
	if g.current == nil {
		g.current, g.finished = &gather{name: name, values: make([][]byte, g.rankCount)}, make(chan struct{})
	}
	current := g.current
	if current.name != name {
		return nil, nil, fmt.Errorf("%s does not match another rank's %s", name, current.name)
	}
	current.values[index] = slices.Clone(value)
	if current.arrivalCount++; current.arrivalCount == g.rankCount {
		g.current = nil
		close(g.finished)
	}
	return current.values, g.finished, nil
}

type untracedRank struct {
	wire.Network
	index int
	peers *peerGroup
	// isStopped is whether the job was cancelled during a Sleep.
	isStopped bool
}

var errJobStopped = errors.New("the job has stopped")

// Sleep stops a cancelled rank. Unlike an Exchange, it never runs inside a call that holds a lock.
func (u *untracedRank) Sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-u.peers.cancelled:
		u.isStopped = true
	}
}

func (u *untracedRank) Exchange(requests []wire.Request) ([][]byte, error) {
	if u.isStopped {
		return nil, errJobStopped
	}
	return u.Network.Exchange(requests)
}

func (u *untracedRank) GetIndex() int          { return u.index }
func (u *untracedRank) GetCount() int          { return u.peers.rankCount }
func (u *untracedRank) BeginCall(string, Site) {}
func (u *untracedRank) EndCall(Call, bool)     {}
func (u *untracedRank) Mark(string)            {}

func (u *untracedRank) AllGather(name string, value []byte) ([][]byte, error) {
	values, finished, err := u.peers.joinGather(u.index, name, value)
	if err != nil {
		return nil, err
	}
	select {
	case <-finished:
		return values, nil
	case <-u.peers.cancelled:
		return nil, errJobStopped
	}
}
