// Command leader measures what a running cluster adds to the time of a batch. It starts workers of its own on loopback, and the
// cluster must have no others.
//
//	leader -credentials DIRECTORY -recording FILE -workers 4 -target PROGRAM INPUT...
//	leader -credentials DIRECTORY -recording FILE
//
// The first form runs the jobs, and records their units. The second replays them: a unit transfers its blobs, sleeps for its
// processor time and returns its result.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/submit"
	"lakemoor.example/crashcut/internal/cluster/worker"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job"
)

var (
	credentialDirectory = flag.String("credentials", "", "output `directory` of 'crashcut cluster init'")
	recordingPath       = flag.String("recording", "", "`file` with the units of a batch")
	targetPath          = flag.String("target", "", "`program` that the first form runs")
	workerCount         = flag.Int("workers", 500, "number of workers")
	copyCount           = flag.Int("copies", 1, "number of times that each job is submitted, with different builds")
	developerCount      = flag.Int("developers", 1, "number of developers, each with a build; at least -copies")
	timeScale           = flag.Float64("time-scale", 1, "factor of the units' durations")
	maximumDuration     = flag.Duration("maximum-duration", time.Second, "bound of a unit's duration")
)

// patchBytes is about the size of a build as a patch.
const patchBytes = 100_000

func runWorker(ctx context.Context, credential *credentials.Credential, directory, name string, executor job.Executor) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	return worker.Run(ctx, worker.Config{
		Name: name, Credential: credential, Listener: listener, Address: listener.Addr().String(), DataDirectory: filepath.Join(directory, name),
		SlotCount: 1, Executor: executor, Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
	})
}

// readInputs prepares the first form.
func (r *recording) readInputs(ctx context.Context, directory string) error {
	r.Scripts, r.Units = map[digest.Hash]digest.Hash{}, map[digest.Hash]*recordedUnit{}
	sources, failures := input.ListSources(flag.Args(), 0, 1)
	preparer := input.Preparer{Targets: &input.Finder{Path: *targetPath, Messages: io.Discard}, Directory: directory}
	for _, source := range sources {
		prepared, err := preparer.Prepare(ctx, source)
		if err != nil {
			return err
		}
		content, err := os.ReadFile(prepared.TracePath)
		prepared.Spec.Trace, failures = digest.HashBytes(content), append(failures, err)
		r.Submissions = append(r.Submissions, api.Submission{Name: source.Name, Spec: prepared.Spec, Cost: prepared.Cost})
		r.Inputs = append(r.Inputs, content)
	}
	return errors.Join(failures...)
}

// runJobs submits the jobs of one developer, and returns the time of the last acknowledgement and then those of the reports.
func (r *recording) runJobs(ctx context.Context, connection *submit.Connection, developerIndex int) (reportTimes []time.Time, err error) {
	build := make([]byte, patchBytes)
	if _, err = rand.Read(build); *targetPath != "" {
		build, err = os.ReadFile(*targetPath)
	}
	submitter, buildHash, jobIDs := connection.NewSubmitter(ctx, ""), digest.HashBytes(build), make([]string, len(r.Submissions))
	window, failures := submit.NewWindow(), make([]error, len(r.Submissions))
	for index, submission := range r.Submissions {
		if err != nil || (index+developerIndex)%*developerCount >= *copyCount {
			continue
		}
		submission.Spec.Target = buildHash
		window.StartTask(int64(len(r.Inputs[index])), func() {
			results, err := submitter.SubmitJobs(ctx, submit.Blob{Content: r.Inputs[index]}, submit.Blob{Content: build}, submission)
			if failures[index] = err; err == nil && results[0].Error != nil {
				failures[index] = results[0].Error
			} else if err == nil {
				jobIDs[index] = results[0].JobID
			}
		})
	}
	window.WaitForTasks()
	if err := cmp.Or(err, cmp.Or(failures...)); err != nil {
		return nil, err
	}
	reportTimes = []time.Time{time.Now()}
	err = connection.WaitForJobs(ctx, slices.DeleteFunc(jobIDs, func(id string) bool { return id == "" }), func(current api.Job) {
		if current.IsFinal() {
			reportTimes = append(reportTimes, time.Now())
		}
		if current.Report.Error != "" {
			log.Printf("%s: %.200s", current.Report.Name, current.Report.Error)
		}
	})
	return reportTimes, err
}

func (r *recording) measureBatch(ctx context.Context, developers []*submit.Connection) error {
	for nodes, err := (api.NodeList{}), error(nil); len(nodes.Workers) != *workerCount; time.Sleep(time.Second) {
		if nodes, err = developers[0].ListNodes(ctx); err != nil {
			return err
		}
	}
	startedAt := time.Now()
	var batch errgroup.Group
	reportTimes, submissionTimes := make([][]time.Time, len(developers)), make([]time.Time, len(developers))
	for index, developer := range developers {
		batch.Go(func() error {
			times, err := r.runJobs(ctx, developer, index)
			if err == nil {
				submissionTimes[index], reportTimes[index] = times[0], times[1:]
			}
			return err
		})
	}
	if err := batch.Wait(); err != nil {
		return err
	}
	sorted := slices.SortedFunc(slices.Values(slices.Concat(reportTimes...)), time.Time.Compare)
	getSeconds := func(percent int) float64 { return sorted[(len(sorted)-1)*percent/100].Sub(startedAt).Seconds() }
	fmt.Printf("%d jobs submitted in %.2f s; 50%% reported in %.2f s, 99%% in %.2f s, all in %.2f s; %d units slept for %.0f s\n",
		len(sorted), slices.MaxFunc(submissionTimes, time.Time.Compare).Sub(startedAt).Seconds(), getSeconds(50), getSeconds(99), getSeconds(100),
		r.unitCount.Load(), time.Duration(r.busyNanoseconds.Load()).Seconds())
	if slices.Sort(r.gaps); len(r.gaps) > 0 {
		fmt.Printf("%d gaps between a job's units: median %d ms, 90%% within %d ms\n",
			len(r.gaps), r.gaps[len(r.gaps)/2].Milliseconds(), r.gaps[len(r.gaps)*9/10].Milliseconds())
	}
	return nil
}

func runBenchmark() error {
	authority, err := credentials.ReadAuthority(filepath.Join(*credentialDirectory, "authority.json"))
	if err != nil {
		return err
	}
	var developers []*submit.Connection
	for index := range *developerCount {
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
	defer stopWorkers()
	r := &recording{jobs: map[[2]digest.Hash]jobActivity{}}
	executor := r.replayUnit
	if *targetPath != "" {
		executor, err = r.recordUnit, r.readInputs(ctx, directory)
	} else {
		encoded, readErr := os.ReadFile(*recordingPath)
		err = cmp.Or(readErr, codec.Unmarshal(encoded, r))
	}
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range *workerCount {
		group.Go(func() error { return runWorker(ctx, credential, directory, fmt.Sprint("worker-", index), executor) })
	}
	err = r.measureBatch(ctx, developers)
	stopWorkers()
	if err := cmp.Or(group.Wait(), err); err != nil || *targetPath == "" {
		return err
	}
	return os.WriteFile(*recordingPath, codec.MustMarshal(r), 0o600)
}

func main() {
	flag.Parse()
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}
