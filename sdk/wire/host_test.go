package wire

import (
	"context"
	"errors"
	"net"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// newGroupCommitHandler returns a server that answers a request with the number of its batch, after a timer has
// sent the batch to the server 1.
func newGroupCommitHandler(host Host) Handler {
	var openBatch, committedBatch int
	isTimerSet := false
	commitBatch := func() error {
		batch := openBatch
		isTimerSet = false
		_, err := host.Exchange([]Request{{Server: 1, Message: []byte("batch")}})
		err = errors.Join(err, host.SyncConcurrently(func() error { return nil }))
		committedBatch = max(committedBatch, batch)
		return err
	}
	return func([]byte) ([]byte, error) {
		if !isTimerSet {
			openBatch, isTimerSet = openBatch+1, true
			host.StartTimer(time.Millisecond, commitBatch)
		}
		batch := openBatch
		return []byte(strconv.Itoa(batch)), host.WaitUntil(func() bool { return committedBatch >= batch })
	}
}

// newBatchCounter returns a server that answers with the number of batches that it has received.
func newBatchCounter() Handler {
	count := 0
	return func(request []byte) ([]byte, error) {
		if string(request) == "batch" {
			count++
		}
		return []byte(strconv.Itoa(count)), nil
	}
}

// checkCommits requires each batch to have reached the server 1 when its request returns.
func checkCommits(t *testing.T, network Network) {
	for expected := 1; expected <= 3; expected++ {
		for server := range 2 {
			responses, err := network.Exchange([]Request{{Server: server, Message: []byte("request")}})
			if err != nil || string(responses[0]) != strconv.Itoa(expected) {
				t.Fatalf("server %d returned %q and %v, expected %d", server, responses, err, expected)
			}
		}
	}
}

func TestLocalClusterRunsTimersWhileATaskWaits(t *testing.T) {
	cluster := new(LocalCluster)
	cluster.StartServer = func(server int) (Handler, error) {
		return []Handler{newGroupCommitHandler(cluster), newBatchCounter()}[server], nil
	}
	checkCommits(t, cluster)
	if err := cluster.WaitUntil(func() bool { return false }); !errors.Is(err, errNoProgress) {
		t.Errorf("an endless wait returned %v", err)
	}
}

func TestTCPHostRunsTimersAndCallsPeers(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	peerAddress, waitForPeer := startServer(ctx, t, newBatchCounter())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	dialServers := func(ctx context.Context) (Network, error) {
		network, err := Dial(ctx, []string{listener.Addr().String(), peerAddress})
		if err == nil {
			context.AfterFunc(ctx, func() { _ = network.Close() })
		}
		return network, err
	}
	host := NewTCPHost(ctx, dialServers)
	var server errgroup.Group
	server.Go(func() error { return host.Serve(listener, newGroupCommitHandler(host)) })
	network, err := dialServers(ctx)
	if err != nil {
		t.Fatal(err)
	}
	checkCommits(t, network)
	cancel()
	if err := errors.Join(server.Wait(), waitForPeer()); err != nil {
		t.Error(err)
	}
}
