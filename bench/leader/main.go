// Command leader measures how many units a running cluster's coordinators pass on. It starts workers of its own on
// loopback, whose units only sleep, read blobs and write blobs. The cluster must have no other workers.
package main

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/submit"
	"lakemoor.example/crashcut/internal/cluster/worker"
	"lakemoor.example/crashcut/internal/job"
)

var (
	credentialDirectory = flag.String("credentials", "", "output `directory` of 'crashcut cluster init'")
	workerCount         = flag.Int("workers", 1000, "number of workers")
	jobCount            = flag.Int("jobs", 3000, "number of jobs")
	developerCount      = flag.Int("developers", 400, "number of developers")
	buildCount          = flag.Int("builds", 40, "number of builds")
	meanUnitDuration    = flag.Duration("unit-duration", 100*time.Millisecond, "mean duration of a unit")
)

// The sizes are about those of a night: a build as a patch, a trace, and the common and the rare outputs of units.
const buildBytes, traceBytes, smallOutputBytes, largeOutputBytes = 100_000, 50_000, 2000, 30_000

// childCounts has the number of children of a unit at each depth of a job.
var childCounts = []int{4, 1, 1, 1, 0}

var unitCount, busyNanoseconds atomic.Int64

func generateBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = cryptorand.Read(data) // It never fails.
	return data
}

func executeUnit(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment) (result job.Result, err error) {
	for _, hash := range append([]digest.Hash{spec.Trace, spec.Target}, unit.Blobs...) {
		if _, err := environment.GetBlobPath(ctx, hash); err != nil {
			return result, err
		}
	}
	duration := rand.N(2**meanUnitDuration + 1)
	time.Sleep(duration)
	unitCount.Add(1)
	busyNanoseconds.Add(int64(duration))
	outputBytes, depth := smallOutputBytes, len(unit.Payload)
	if rand.N(6) == 0 {
		outputBytes = largeOutputBytes
	}
	output, err := environment.PutBlob(ctx, generateBytes(outputBytes))
	result.Children = slices.Repeat([]job.Unit{{Payload: make([]byte, depth+1), Blobs: []digest.Hash{output}}}, childCounts[depth])
	return result, err
}

func runWorker(ctx context.Context, credential *credentials.Credential, directory, name string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	return worker.Run(ctx, worker.Config{
		Name: name, Credential: credential, Listener: listener, Address: listener.Addr().String(), DataDirectory: filepath.Join(directory, name),
		SlotCount: 1, Executor: executeUnit, Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
	})
}

// runJobs submits count jobs of one developer, and waits for them.
func runJobs(ctx context.Context, connection *submit.Connection, build []byte, count int) error {
	submitter, jobIDs := connection.NewSubmitter(ctx, ""), make([]string, count)
	var submissions errgroup.Group
	for index := range jobIDs {
		submissions.Go(func() error {
			trace := generateBytes(traceBytes)
			results, err := submitter.SubmitJobs(ctx, submit.Blob{Content: trace}, submit.Blob{Content: build},
				api.Submission{Spec: job.Spec{Trace: digest.HashBytes(trace), Target: digest.HashBytes(build)}})
			if err != nil {
				return err
			} else if results[0].Error != nil {
				return results[0].Error
			}
			jobIDs[index] = results[0].JobID
			return nil
		})
	}
	if err := submissions.Wait(); err != nil {
		return err
	}
	return connection.WaitForJobs(ctx, jobIDs, func(api.Job) {})
}

// measureBatch runs the jobs of all developers but the first, who submits one job after another meanwhile.
func measureBatch(ctx context.Context, developers []*submit.Connection) error {
	for nodes, err := (api.NodeList{}), error(nil); len(nodes.Workers) != *workerCount; time.Sleep(time.Second) {
		if nodes, err = developers[0].ListNodes(ctx); err != nil {
			return err
		}
	}
	builds := slices.Collect(slices.Chunk(generateBytes(*buildCount*buildBytes), buildBytes))
	startedAt := time.Now()
	batch, batchContext := errgroup.WithContext(ctx)
	for index, developer := range developers[1:] {
		batch.Go(func() error {
			return runJobs(ctx, developer, builds[index%len(builds)], (*jobCount+index) / *developerCount)
		})
	}
	var latencies []time.Duration
	var probes errgroup.Group
	probes.Go(func() (err error) {
		for batchContext.Err() == nil && err == nil {
			submittedAt := time.Now()
			err = runJobs(ctx, developers[0], generateBytes(buildBytes), 1)
			latencies = append(latencies, time.Since(submittedAt).Round(10*time.Millisecond))
		}
		return err
	})
	err := batch.Wait()
	elapsed := time.Since(startedAt)
	fmt.Printf("%d units in %.2f s: %.0f units/s, %.0f%% of the slots' time\n", unitCount.Load(), elapsed.Seconds(),
		float64(unitCount.Load())/elapsed.Seconds(), 100*float64(busyNanoseconds.Load())/float64(elapsed)/float64(*workerCount))
	err = errors.Join(err, probes.Wait())
	fmt.Println("single jobs meanwhile:", latencies)
	return err
}

func runBenchmark() error {
	authority, err := credentials.ReadAuthority(filepath.Join(*credentialDirectory, "authority.json"))
	if err != nil {
		return err
	}
	var developers []*submit.Connection
	for index := range 1 + *developerCount {
		credential, err := authority.Issue(credentials.Developer, fmt.Sprint("developer-", index))
		if err != nil {
			return err
		}
		developers = append(developers, submit.NewConnection(credential))
	}
	credential, err := authority.Issue(credentials.Worker, "worker")
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "crashcut-leader-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	ctx, stopWorkers := context.WithCancel(context.Background())
	group, ctx := errgroup.WithContext(ctx)
	for index := range *workerCount {
		group.Go(func() error { return runWorker(ctx, credential, directory, fmt.Sprint("worker-", index)) })
	}
	err = measureBatch(ctx, developers)
	stopWorkers()
	return cmp.Or(group.Wait(), err)
}

func main() {
	flag.Parse()
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}
