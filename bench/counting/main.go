// Command counting runs the units of each trace's or script's job, and prints what they cost and how long their longest chain is.
//
//	go run ./bench/counting -target bin/stripefs [-budget N] [-workers N] [-every N] [-suite NAME] [-reuse] [-units] [-json FILE] INPUT...
//
// For several jobs, such as the directory of a night, it ends with the core-seconds of each kind of unit, the longest units and the
// longest critical paths. Times are the processor times that the units report, which exclude most of this program's garbage collector.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"log"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/cluster/sharedtable"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/result/report"
)

var (
	targetPath  = flag.String("target", "bin/stripefs", "the `program` that records the scripts, or has recorded the traces")
	budget      = flag.Int64("budget", 0, "the tally budget, or 0 for the default")
	workerCount = flag.Int("workers", runtime.GOMAXPROCS(0), "the number of units that run at once")
	jobStride   = flag.Int("every", 1, "run only every `N`th job, or range of a suite")
	suiteName   = flag.String("suite", "", "also run the suite with this `NAME`")
	reuses      = flag.Bool("reuse", false, "keep processes between units, as check does; otherwise each unit starts its own, as on a new worker")
	printsUnits = flag.Bool("units", false, "print a line for every unit, and not only for the critical path of a single job")
	timeout     = flag.Duration("timeout", time.Hour, "leave a job incomplete after this time")
	jsonPath    = flag.String("json", "", "write each job's report with its units to `FILE`, as a line of JSON")
)

// sharedTable serves all jobs, as on a cluster.
var sharedTable = sharedtable.NewMemory(1 << 30)

func main() {
	flag.Parse()
	listed, failures := input.ListSources(flag.Args(), 0, 1)
	exitOnError(errors.Join(failures...))
	sources := selectEvery(listed, *jobStride)
	if *suiteName != "" {
		sources = append(sources, input.NewSuiteSource(*suiteName))
	}
	measurements := measureSources(sources)
	if len(measurements) > 1 || *suiteName != "" {
		printSummary(measurements)
	}
	if *jsonPath != "" {
		var lines []byte
		for _, m := range measurements {
			line, err := json.Marshal(m)
			exitOnError(err)
			lines = append(append(lines, line...), '\n')
		}
		exitOnError(os.WriteFile(*jsonPath, lines, 0o644))
	}
}

func selectEvery[T any](values []T, stride int) (selected []T) {
	for chunk := range slices.Chunk(values, stride) {
		selected = append(selected, chunk[0])
	}
	return selected
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func measureSources(sources []input.Source) []*measurement {
	targets := &input.Finder{Path: *targetPath, Messages: io.Discard}
	measurements, slots := make([]*measurement, len(sources)), make(chan struct{}, *workerCount)
	var outputMutex sync.Mutex
	input.ProcessSources(sources, *workerCount, func(index int, source input.Source) {
		measurements[index] = measureSource(source, targets, slots)
		outputMutex.Lock()
		defer outputMutex.Unlock()
		printJob(measurements[index], len(sources) == 1)
	})
	return measurements
}

func measureSource(source input.Source, targets *input.Finder, slots chan struct{}) *measurement {
	directory, err := os.MkdirTemp("", "counting")
	exitOnError(err)
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	preparer := input.Preparer{Targets: targets, Options: job.Options{TallyBudget: *budget}, Directory: directory}
	prepared, err := preparer.Prepare(ctx, source)
	exitOnError(err)
	blobs := execution.NewLocalBlobs(directory)
	prepared.Spec.Target, err = blobs.AddFile(prepared.Target.Path)
	exitOnError(err)
	prepared.Spec.Trace, err = blobs.AddFile(prepared.TracePath)
	exitOnError(err)
	m := &measurement{
		Report: report.Report{Name: source.Name, Status: report.Running},
		spec:   prepared.Spec, slots: slots, tree: job.NewTree(),
		runner: execution.Runner{Executor: analysis.ExecuteUnit, Blobs: blobs, Table: sharedTable, ScratchRoot: directory},
	}
	if *reuses {
		m.runner.Processes = process.NewPool(directory, nil, *workerCount)
		defer m.runner.Processes.Close()
	}
	m.runUnit(ctx, prepared.Spec, job.Unit{}, &unitTiming{Path: job.RootPath})
	m.group.Wait()
	for unit := m.findLastUnit(job.RootPath); unit != nil; unit = unit.predecessor {
		unit.IsCritical = true
	}
	return m
}
