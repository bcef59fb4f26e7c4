package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

const (
	rowSize        = 10 * 64 << 10
	largeWriteSize = 65 << 20
	// sizeExchangeIndex is that of the exchange in which a write sets the size, after its announcement, the backup
	// of that and its data.
	sizeExchangeIndex = 3
)

var (
	errClientKilled = errors.New("the client was killed")
	oldData         = bytes.Repeat([]byte("o"), rowSize)
)

func compareContent(t *testing.T, client *stripefs.Client, file stripefs.Entry, expected ...[]byte) error {
	t.Helper()
	actual := testutil.RequireValue(client.ReadAll(file, 0, -1))(t)
	if slices.ContainsFunc(expected, func(content []byte) bool { return bytes.Equal(actual, content) }) {
		return nil
	}
	return fmt.Errorf("unexpected content of %d bytes, of which %d are zero", len(actual), bytes.Count(actual, []byte{0}))
}

func TestReadThatRacesWithRemovalOrTruncateReturnsNoZeros(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	writer, _ := cluster.connectClient()
	reader, network := cluster.connectClient()
	file := createFile(t, writer, "/latest", oldData)
	network.interceptExchange(1, func() error { return writer.Truncate(file, 5) })
	requireNoError(t, compareContent(t, reader, file, oldData[:5]))

	createFile(t, writer, "/next", oldData)
	network.interceptExchange(1, func() error {
		testutil.RequireValue(writer.Rename("/next", "/latest"))(t)
		return writer.SyncAll()
	})
	if data, err := reader.ReadAll(file, 0, -1); !errors.Is(err, syscall.ESTALE) {
		t.Errorf("the read of a replaced file returned %q and %v, expected ESTALE", data, err)
	}
}

func TestExtendingTruncatesDoNotRepeatRead(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	writer, _ := cluster.connectClient()
	reader, network := cluster.connectClient()
	file := createFile(t, writer, "/file", oldData)
	network.interceptExchange(1, func() error { return writer.Truncate(file, 2*rowSize) })
	requireNoError(t, compareContent(t, reader, file, oldData))
}

// interruptWrite returns a file of size 0 whose chunks hold oldData.
func interruptWrite(cluster *processCluster, name string) stripefs.Entry {
	client, network := cluster.connectClient()
	file := createFile(cluster.t, client, name, nil)
	network.interceptExchange(sizeExchangeIndex, func() error { return errClientKilled })
	if err := client.Write(file, oldData, 0); !errors.Is(err, errClientKilled) {
		cluster.t.Fatalf("the write returned %v, expected %v", err, errClientKilled)
	}
	return file
}

func TestTruncateRemovesDataOfInterruptedWrite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	client, _ := cluster.connectClient()
	for _, size := range []int64{0, 100, rowSize} {
		file := interruptWrite(cluster, fmt.Sprint("/", size))
		requireNoError(t, errors.Join(client.Truncate(file, size), client.Write(file, []byte{0}, rowSize-1)))
		if err := compareContent(t, client, file, make([]byte, rowSize)); err != nil {
			t.Errorf("truncate to %d: %v", size, err)
		}
	}
}

func TestHoleHidesDataOfInterruptedWrite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	client, _ := cluster.connectClient()
	file := interruptWrite(cluster, "/file")
	requireNoError(t, client.Write(file, []byte{0}, rowSize-1))
	requireNoError(t, compareContent(t, client, file, make([]byte, rowSize)))
}

func TestResponsesMatchRequestsAfterServerKill(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	client, network := cluster.connectClient()
	striped := createFile(t, client, "/striped", oldData)
	small := createFile(t, client, "/small", []byte("small"))
	requireNoError(t, client.SyncAll())
	network.intercept = func(requests []wire.Request) error {
		if len(requests) > 1 {
			network.intercept = nil
			cluster.restartServer(requests[0].Server, func() {})
		}
		return nil
	}
	requireNoError(t, compareContent(t, client, striped, oldData))
	requireNoError(t, compareContent(t, client, small, []byte("small")))
}

func TestLargeWriteAndTruncateTakeEffectInOneOrder(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	truncater, _ := cluster.connectClient()
	writer, network := cluster.connectClient()
	file, data := createFile(t, writer, "/file", nil), bytes.Repeat([]byte("a"), largeWriteSize)
	for _, exchangeIndex := range []int{1, sizeExchangeIndex, sizeExchangeIndex + 1} {
		network.interceptExchange(exchangeIndex, func() error { return truncater.Truncate(file, 0) })
		requireNoError(t, writer.Write(file, data, 0))
		network.intercept = nil
		requireNoError(t, compareContent(t, writer, file, nil, data))
	}
}

func TestLargeOverlappingWritesAreAtomic(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	secondWriter, _ := cluster.connectClient()
	writer, network := cluster.connectClient()
	file := testutil.RequireValue(writer.Create("/file", stripefs.Layout{StripeCount: 1, StripeSize: 1 << 20}))(t).Entry
	data, secondData := bytes.Repeat([]byte("a"), largeWriteSize), bytes.Repeat([]byte("b"), largeWriteSize)
	network.interceptExchange(sizeExchangeIndex, func() error { return secondWriter.Write(file, secondData, 0) })
	requireNoError(t, writer.Write(file, data, 0))
	requireNoError(t, compareContent(t, writer, file, data, secondData))

	if err := writer.Write(file, make([]byte, 1<<30+1), 0); !errors.Is(err, syscall.EMSGSIZE) {
		t.Errorf("a write above the limit of one request returned %v, expected EMSGSIZE", err)
	}
	requireNoError(t, compareContent(t, writer, file, data, secondData))
}

func TestWriteDetectsTruncateAfterMetadataRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	truncater, _ := cluster.connectClient()
	file := createFile(t, truncater, "/file", oldData)
	requireNoError(t, truncater.Truncate(file, 5))
	requireNoError(t, cluster.stopServer(0))
	requireNoError(t, cluster.startServer(0))
	truncater, _ = cluster.connectClient()
	writer, network := cluster.connectClient()
	network.interceptExchange(sizeExchangeIndex, func() error { return truncater.Truncate(file, 0) })
	requireNoError(t, writer.Write(file, oldData, 0))
	requireNoError(t, compareContent(t, writer, file, nil, oldData))
}

func TestInterruptedMoveNeverShowsTwoNames(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	client, network := cluster.connectClient()
	testutil.RequireValue(client.Mkdir("/archive"))(t)
	createFile(t, client, "/old", nil)
	network.intercept = func([]wire.Request) error {
		if paths, err := filepath.Glob(filepath.Join(cluster.directory, "metadata1/directories/*/new")); len(paths) == 0 {
			return err
		}
		network.intercept = nil
		return syscall.ECONNRESET
	}
	if _, err := client.Rename("/old", "/archive/new"); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("the rename returned %v, expected ECONNRESET", err)
	}
	network.interceptExchange(1, func() error { return errClientKilled })
	if _, err := client.Open("/old"); !errors.Is(err, errClientKilled) {
		t.Errorf("opening the old name returned %v, expected it to wait", err)
	}
	cluster.killServers()
	requireRefusal(t, cluster.directory)
	runStripefs(t, "recover", cluster.directory)
	client, _ = startCluster(t, cluster.directory).connectClient()
	testutil.RequireValue(client.Open("/archive/new"))(t)
	if _, err := client.Open("/old"); !errors.Is(err, syscall.ENOENT) {
		t.Errorf("opening the old name after recovery returned %v, expected ENOENT", err)
	}
}

func TestServerFormatsNewVolume(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for server := range stripefs.ServerCount {
		requireNoError(t, os.MkdirAll(filepath.Join(directory, stripefs.GetServerName(server), "lost+found"), 0o700))
	}
	cluster := startCluster(t, directory)
	runStripefs(t, "run", cluster.getServersFlag(), everyCallScript)
	cluster.killServers()
	runStripefs(t, "recover", directory)
}

func TestDelayedWriteOfInterruptedSaveChangesNoCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	client, network := cluster.connectClient()
	testutil.RequireValue(client.Mkdir("/step-1.checkpoint"))(t)
	var delayedRequests []wire.Request
	for _, name := range []string{"/step-1.checkpoint/rank-0", "/manifest.checkpoint.tmp"} {
		file := createFile(t, client, name, nil)
		network.intercept = func(requests []wire.Request) error {
			if requests[0].Server < stripefs.MetadataServerCount {
				return nil
			}
			delayedRequests, network.intercept = append(delayedRequests, requests...), nil
			return errClientKilled
		}
		if err := client.Write(file, []byte("old"), 0); !errors.Is(err, errClientKilled) {
			t.Fatalf("the write returned %v, expected %v", err, errClientKilled)
		}
	}
	runStripefs(t, "run", cluster.getServersFlag(), writeScript(t, "def run(io, rank):\n    io.checkpoint('/', 1, 'new')\n"))
	for _, request := range delayedRequests {
		testutil.RequireValue(network.Exchange([]wire.Request{request}))(t)
	}
	if _, data, err := checkpoint.Restore(client, "/", 0); err != nil || string(data) != "new" {
		t.Errorf("Restore returned %q and %v, expected the saved data", data, err)
	}
}

func TestExtentAboveReadLimitIsRestored(t *testing.T) {
	if testing.Short() {
		t.Skip("the test needs 3 GiB of memory")
	}
	t.Parallel()
	client, _ := startCluster(t, t.TempDir()).connectClient()
	extent := checkpoint.Extent{Path: "/data", Offset: 2, Length: stripefs.MaximumReadSize + 2}
	file := createFile(t, client, extent.Path, []byte("..head"))
	requireNoError(t, client.Write(file, []byte("tail.."), stripefs.MaximumReadSize))
	data := testutil.RequireValue(checkpoint.ReadExtent(client, extent))(t)
	if !bytes.HasPrefix(data, []byte("head")) || !bytes.HasSuffix(data, []byte("tail")) {
		t.Errorf("the data starts with %q and ends with %q, expected head and tail", data[:4], data[len(data)-4:])
	}
}

// racedRank lets another job create /runs at the start of each mkdir.
type racedRank struct{ record.Rank }

func (r racedRank) BeginCall(name string, _ record.Site) {
	if name == "mkdir" {
		_, _ = stripefs.NewClient(r.Rank).Mkdir("/runs") // It exists after the first call.
	}
}

func TestSaveAcceptsConcurrentlyCreatedParent(t *testing.T) {
	t.Parallel()
	saveStep := func(rank record.Rank) error {
		options := checkpoint.Options{Directory: "/runs/first", Step: 1, Layout: checkpoint.FilePerRank, Keep: 1}
		return checkpoint.Save(stripefs.NewSession(racedRank{rank}), nil, options)
	}
	job := record.Job{RankCount: 1, Setup: func(record.Rank) error { return nil }, Run: saveStep}
	requireNoError(t, record.RunUntraced(t.Context(), clusterKey, startCluster(t, t.TempDir()).addresses[:], job))
}

func TestLargeReadIsDividedToBoundItsMemory(t *testing.T) {
	t.Parallel()
	client, network := startCluster(t, t.TempDir()).connectClient()
	file, exchangeCount := createFile(t, client, "/file", nil), 0
	network.intercept = func(requests []wire.Request) error {
		if requests[0].Server >= stripefs.MetadataServerCount {
			exchangeCount++
		}
		return nil
	}
	if requireNoError(t, client.ReadSparse(file, make([]byte, largeWriteSize), 0)); exchangeCount != 2 {
		t.Errorf("the read took %d exchanges with storage servers, expected 2", exchangeCount)
	}
}

func TestClientThatStopsInsideRmdirBlocksNoOther(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	stopped, stoppedNetwork := cluster.connectClient()
	other, otherNetwork := cluster.connectClient()
	testutil.RequireValue(stopped.Mkdir("/step"))(t)
	var violation error
	stoppedNetwork.interceptExchange(1, func() error {
		otherNetwork.interceptExchange(20, func() error { return errors.New("the listing waits for the lock") })
		_, violation = other.ListPath("/")
		return nil
	})
	testutil.RequireValue(stopped.Rmdir("/step"))(t)
	requireNoError(t, violation)
}
