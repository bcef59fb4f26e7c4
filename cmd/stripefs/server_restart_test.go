package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

const storage3 = stripefs.MetadataServerCount + 3

func (c *processCluster) findLocalPath(pattern string) string {
	paths := testutil.RequireValue(filepath.Glob(filepath.Join(c.directory, pattern)))(c.t)
	if len(paths) != 1 {
		c.t.Fatalf("%s matches %q, expected one path", pattern, paths)
	}
	return paths[0]
}

// runConnectedRanks calls run on two ranks after both have started.
// Unlike the barrier of a session, the gather passes no boot verifiers between the ranks.
func (c *processCluster) runConnectedRanks(run func(record.Rank) error) error {
	return record.RunUntraced(c.t.Context(), clusterKey, c.addresses[:], record.Job{RankCount: 2, Run: func(rank record.Rank) error {
		if _, err := rank.AllGather("connected", nil); err != nil {
			return err
		}
		return run(rank)
	}})
}

// saveSteps runs a job of two ranks. Rank 0 calls beforeStep.
func (c *processCluster) saveSteps(first, last int64, beforeStep func(step int64)) {
	requireNoError(c.t, c.runConnectedRanks(func(rank record.Rank) (err error) {
		session := stripefs.NewSession(rank)
		options := checkpoint.Options{Directory: "/checkpoints", Layout: checkpoint.FilePerRank, Keep: 3}
		for options.Step = first; options.Step <= last && err == nil; options.Step++ {
			if rank.GetIndex() == 0 && beforeStep != nil {
				beforeStep(options.Step)
			}
			err = checkpoint.Save(session, fmt.Append(bytes.Clone(oldData), options.Step), options)
		}
		return err
	}))
	client, _ := c.connectClient()
	if step, data, err := checkpoint.Restore(client, "/checkpoints", 1); err != nil || string(data) != fmt.Sprint(string(oldData), last) {
		c.t.Errorf("Restore returned %+v, %d bytes and %v, expected the data of step %d", step, len(data), err, last)
	}
}

func TestRunningJobSavesAfterRestartOfEachServer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	cluster.saveSteps(0, stripefs.ServerCount, func(step int64) { cluster.restartServer(int(step%stripefs.ServerCount), func() {}) })
}

func TestSaveSucceedsAfterMetadataServerLosesUnlink(t *testing.T) {
	t.Parallel()
	cluster, savedPath := startCluster(t, t.TempDir()), filepath.Join(t.TempDir(), "entry")
	cluster.saveSteps(1, 3, nil)
	entryPath := cluster.findLocalPath("metadata1/directories/*/step-1.checkpoint")
	requireNoError(t, os.Link(entryPath, savedPath))
	cluster.saveSteps(4, 4, nil)
	cluster.restartServer(1, func() { requireNoError(t, os.Link(savedPath, entryPath)) })
	cluster.saveSteps(5, 6, nil)
}

func TestNameIsUsableAfterMetadataServerLosesAttribute(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	client, _ := cluster.connectClient()
	createFile(t, client, "/field", oldData)
	entryPath := cluster.findLocalPath("metadata0/directories/*/field")
	cluster.restartServer(0, func() { requireNoError(t, errors.Join(os.Remove(entryPath), os.WriteFile(entryPath, nil, 0o600))) })
	requireNoError(t, compareContent(t, client, testutil.RequireValue(client.Open("/field"))(t).Entry, oldData))
	testutil.RequireValue(client.Unlink("/field"))(t)
}

func TestSyncOfNextJobFailsAfterStorageServerLosesChunk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	writer, _ := cluster.connectClient()
	file := createFile(t, writer, "/field", oldData)
	cluster.restartServer(storage3, func() { requireNoError(t, os.Remove(cluster.findLocalPath("storage3/chunks/*"))) })
	runStripefs(t, "run", cluster.getServersFlag(), everyCallScript) // Its setup ends with a sync of all servers.
	publisher, _ := cluster.connectClient()
	for range 2 {
		if err := publisher.Sync(file); !errors.Is(err, syscall.EIO) {
			t.Errorf("the sync returned %v, expected EIO", err)
		}
	}
	requireNoError(t, errors.Join(writer.Write(file, oldData, 0), publisher.Sync(file), compareContent(t, publisher, file, oldData)))
}

func TestHoleHasZerosAfterStorageServerLosesTruncate(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	client, _ := cluster.connectClient()
	file := createFile(t, client, "/field", oldData)
	chunkPath := cluster.findLocalPath("storage3/chunks/*")
	content := testutil.RequireValue(os.ReadFile(chunkPath))(t)
	requireNoError(t, errors.Join(client.SyncAll(), client.Truncate(file, 0)))
	cluster.restartServer(storage3, func() { requireNoError(t, os.WriteFile(chunkPath, content, 0o600)) })
	requireNoError(t, errors.Join(client.Write(file, []byte{0}, rowSize), client.Sync(file)))
	requireNoError(t, compareContent(t, client, file, make([]byte, rowSize+1)))
}

func TestOnlyJobFromBeforeTheLossFailsToReadIt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	writer, _ := cluster.connectClient()
	file := createFile(t, writer, "/field", oldData)
	cluster.restartServer(storage3, func() {})
	reader, _ := cluster.connectClient()
	requireNoError(t, compareContent(t, reader, file, oldData))

	err := cluster.runConnectedRanks(func(rank record.Rank) error {
		session := stripefs.NewSession(rank)
		if rank.GetIndex() == 0 {
			err := session.GetClient().Write(file, oldData, 0)
			cluster.restartServer(storage3, func() {})
			return errors.Join(err, session.Barrier())
		}
		barrierErr := session.Barrier()
		_, err := session.GetClient().ReadAll(file, 0, -1)
		return errors.Join(barrierErr, err)
	})
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("the first request of rank 1 returned %v, expected EIO", err)
	}
}

func TestRankOfEarlierJobIsRefusedAfterRecovery(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	err := cluster.runConnectedRanks(func(rank record.Rank) (err error) {
		session := stripefs.NewSession(rank)
		if rank.GetIndex() == 0 {
			err = session.Mkdir("/unsynced")
			cluster.killServers()
			runStripefs(t, "recover", cluster.directory)
			for server := range stripefs.ServerCount {
				err = errors.Join(err, cluster.startServer(server))
			}
		}
		const value = "\xfd\x01\xf6 begins like an envelope"
		values, gatherErr := session.AllGather("values", []byte(value))
		if err = errors.Join(err, gatherErr); err == nil && (string(values[0]) != value || string(values[1]) != value) {
			t.Errorf("AllGather returned %q, expected %q twice", values, value)
		}
		if rank.GetIndex() == 1 && err == nil {
			err = session.SyncDirectory("/")
		}
		return err
	})
	if !errors.Is(err, syscall.ESHUTDOWN) {
		t.Errorf("the first call of rank 1 returned %v, expected ESHUTDOWN", err)
	}
}

// sleepingRank calls beforeSleep before each backoff of its client.
type sleepingRank struct {
	record.Rank
	beforeSleep func()
}

func (r sleepingRank) Sleep(duration time.Duration) {
	r.beforeSleep()
	r.Rank.Sleep(duration)
}

// The server is down from the end of the setup until a rank has failed to reach it.
func TestRanksConnectAfterRestartOfServer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	startServer := sync.OnceValue(func() error { return cluster.startServer(storage3) })
	job := record.Job{RankCount: 4, Setup: func(record.Rank) error { return cluster.stopServer(storage3) }, Run: func(rank record.Rank) error {
		session := stripefs.NewSession(sleepingRank{rank, func() { _ = startServer() }})
		return checkpoint.Save(session, oldData, checkpoint.Options{Directory: "/checkpoints", Layout: checkpoint.SharedFile, Keep: 1})
	}}
	requireNoError(t, errors.Join(record.RunUntraced(t.Context(), clusterKey, cluster.addresses[:], job), startServer()))
}

func TestJobWithoutRunningServerFailsBeforeItsSetup(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	failJob := func(record.Rank) error { return errors.New("the job has started") }
	for _, stop := range []func(){func() { cluster.killServer(storage3) }, cluster.killServers} {
		stop()
		err := record.RunUntraced(t.Context(), clusterKey, cluster.addresses[:], record.Job{RankCount: 1, Setup: failJob, Run: failJob})
		if !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("the job returned %v, expected ECONNREFUSED", err)
		}
	}
}

// The ranks need 240 descriptors, and those that have connected wait at the barrier.
func TestJobAboveOpenFileLimitEndsWithThatError(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	script := writeScript(t, "ranks = 20\ndef run(io, rank):\n    io.create('/%d' % rank)\n    io.barrier()\n")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, "sh", "-c", `ulimit -n 128 && exec "$@"`, "sh", stripefsPath, "run", cluster.getServersFlag(), script).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(output), "too many open files") {
		t.Errorf("the job ended with %v and the output %q, expected EMFILE", err, output)
	}
}

// The rename has to tell each storage server of the killed client's write.
func TestRenameAfterKilledWriteEndsOnceStorageServerHasRestarted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	writer, network := cluster.connectClient()
	client, renamerNetwork := cluster.connectClient()
	file, errKilled := createFile(t, writer, "/file", nil), errors.New("the client has been killed")
	network.intercept = func(requests []wire.Request) error {
		if requests[0].Server >= stripefs.MetadataServerCount {
			return errKilled
		}
		return nil
	}
	if err := writer.Write(file, oldData, 0); !errors.Is(err, errKilled) {
		t.Fatalf("the write returned %v, expected %v", err, errKilled)
	}
	cluster.killServer(storage3)
	refusalCount := 0
	renamerNetwork.intercept = func(requests []wire.Request) error {
		if len(requests) == 1 && requests[0].Server == storage3 {
			refusalCount++
			if refusalCount == 3 {
				return cluster.startServer(storage3)
			}
		}
		return nil
	}
	testutil.RequireValue(client.Rename("/file", "/final"))(t)
	if refusalCount < 3 {
		t.Errorf("the rename has returned after %d resends, expected it to wait for the restart", refusalCount)
	}
}
