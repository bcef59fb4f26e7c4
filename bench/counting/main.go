// Command counting runs the units of each trace's or script's job, and prints what they cost and how long their longest chain is.
//
//	go run ./bench/counting -target bin/stripefs [-budget N] [-workers N] [-units] [-json] INPUT...
//
// Each unit starts its own processes, as on a worker that is new to the job. Times are the processor times that the units
// report, which exclude most of the garbage collector's.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/big"
	"os"
	"runtime"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/result/report"
)

var (
	targetPath  = flag.String("target", "bin/stripefs", "the `program` that records the scripts, or has recorded the traces")
	budget      = flag.Int64("budget", 0, "the tally budget, or 0 for the default")
	workerCount = flag.Int("workers", runtime.GOMAXPROCS(0), "the number of units that run at once")
	printsUnits = flag.Bool("units", false, "print a line for every unit, and not only for those of the critical path")
	timeout     = flag.Duration("timeout", time.Hour, "end after this time for one job, and name its running units")
	printsJSON  = flag.Bool("json", false, "print each job's report with its units as a line of JSON")
)

func main() {
	flag.Parse()
	sources, failures := input.ListSources(flag.Args(), 0, 1)
	exitOnError(errors.Join(failures...))
	targets := &input.Finder{Path: *targetPath, Messages: io.Discard}
	for _, source := range sources {
		start := time.Now()
		measured := measureSource(source, targets)
		if *printsJSON {
			exitOnError(json.NewEncoder(os.Stdout).Encode(measured))
		} else {
			printMeasurement(measured, time.Since(start))
		}
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func measureSource(source input.Source, targets *input.Finder) *measurement {
	directory, err := os.MkdirTemp("", "counting")
	exitOnError(err)
	defer os.RemoveAll(directory)
	preparer := input.Preparer{Targets: targets, Options: job.Options{TallyBudget: *budget}, Directory: directory}
	prepared, err := preparer.Prepare(context.Background(), source)
	exitOnError(err)
	blobs := execution.NewLocalBlobs(directory)
	prepared.Spec.Target, err = blobs.AddFile(prepared.TargetPath)
	exitOnError(err)
	prepared.Spec.Trace, err = blobs.AddFile(prepared.TracePath)
	exitOnError(err)
	m := &measurement{
		Report: report.Report{Name: source.Name, Status: report.Running},
		spec:   prepared.Spec, slots: make(chan struct{}, *workerCount), tree: job.NewTree(),
		runner: execution.Runner{Executor: analysis.ExecuteUnit, Blobs: blobs, ScratchRoot: directory},
	}
	defer time.AfterFunc(*timeout, func() { m.exitUnfinished(directory) }).Stop()
	m.runUnit(prepared.Spec, job.Unit{}, &unitTiming{Path: job.RootPath})
	m.group.Wait()
	for unit := m.findLastUnit(job.RootPath); unit != nil; unit = unit.predecessor {
		unit.IsCritical = true
	}
	return m
}

func printMeasurement(m *measurement, wallTime time.Duration) {
	longestSeconds := 0.0
	for _, unit := range m.Units {
		if longestSeconds = max(longestSeconds, unit.Seconds); unit.IsCritical || *printsUnits {
			fmt.Printf("%s %s %s: from %.2f s for %.2f s, %d children\n",
				map[bool]string{true: "*", false: " "}[unit.IsCritical], unit.Path, unit.Kind, unit.StartTime, unit.Seconds, unit.ChildCount)
		}
	}
	summary, untallied := m.Report.Summary, new(big.Int)
	for _, entry := range summary.Unexplorable {
		if entry.Reason == report.TallyBudgetReason {
			untallied.Add(untallied, entry.States.ToInt())
		}
	}
	share := new(big.Float).SetInt(untallied)
	if untallied.Sign() > 0 {
		share.Quo(share, new(big.Float).SetInt(summary.States.Total.ToInt()))
	}
	fmt.Printf("%s: %d units, %.2f s in all, longest %.2f s, critical path %.2f s, wall %.2f s, over the budget %.2g, counts %.8s %s\n",
		m.Report.Name, len(m.Units), summary.Statistics.CPUSeconds, longestSeconds, m.findLastUnit(job.RootPath).getEndTime(),
		wallTime.Seconds(), share, digest.HashBytes(fmt.Append(nil, summary.States)), m.Report.Error)
}
