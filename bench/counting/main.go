// Command counting runs the units of each trace's job, and prints what they cost and how long their longest chain is.
//
//	go run ./bench/counting -target bin/stripefs [-budget N] [-workers N] [-units] TRACE...
//
// Times other than the wall time are those that the units report, which exclude most of the garbage collector's.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/big"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/result/report"
)

var (
	targetPath  = flag.String("target", "bin/stripefs", "the `program` that recorded the traces")
	budget      = flag.Int64("budget", 0, "the tally budget, or 0 for the default")
	workerCount = flag.Int("workers", runtime.GOMAXPROCS(0), "the number of units that run at once")
	printsUnits = flag.Bool("units", false, "print a line per unit")
)

// measurement is one job in progress.
type measurement struct {
	spec   job.Spec
	runner execution.Runner
	slots  chan struct{}
	group  sync.WaitGroup

	mutex        sync.Mutex
	join         *job.Unit
	pendingCount int
	summary      report.Summary
	// The times are in seconds.
	durations    []float64
	criticalPath float64
}

func main() {
	flag.Parse()
	for _, path := range flag.Args() {
		measureTrace(path)
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (m *measurement) putFile(path string) digest.Hash {
	data, err := os.ReadFile(path)
	exitOnError(err)
	hash, err := m.runner.Blobs.Put(context.Background(), data)
	exitOnError(err)
	return hash
}

func measureTrace(path string) {
	directory, err := os.MkdirTemp("", "counting")
	exitOnError(err)
	defer os.RemoveAll(directory)
	m := &measurement{
		runner: execution.Runner{Executor: analysis.ExecuteUnit, Blobs: execution.NewLocalBlobs(directory), ScratchRoot: directory},
		slots:  make(chan struct{}, *workerCount), pendingCount: 1,
	}
	m.spec = job.Spec{Trace: m.putFile(path), Target: m.putFile(*targetPath), Options: job.Options{TallyBudget: *budget}}
	start := time.Now()
	m.runUnit("root", 0, job.Unit{})
	m.group.Wait()
	untallied := new(big.Int)
	for _, entry := range m.summary.Unexplorable {
		if entry.Reason == report.TallyBudgetReason {
			untallied.Add(untallied, entry.States.ToInt())
		}
	}
	share := new(big.Float).Quo(new(big.Float).SetInt(untallied), new(big.Float).SetInt(m.summary.States.Total.ToInt()))
	fmt.Printf("%s: %d units, %.2f s in all, longest %.2f s, critical path %.2f s, wall %.2f s, over the budget %.2g, counts %.8s\n",
		filepath.Base(path), len(m.durations), m.summary.Statistics.CPUSeconds, slices.Max(m.durations), m.criticalPath,
		time.Since(start).Seconds(), share, digest.HashBytes(fmt.Append(nil, m.summary.States)))
}

// runUnit runs a unit that could start at readyTime if there were a worker for each, and then its descendants.
func (m *measurement) runUnit(name string, readyTime float64, unit job.Unit) {
	m.slots <- struct{}{}
	result, err := m.runner.Execute(context.Background(), m.spec, unit)
	<-m.slots
	if exitOnError(err); result.Error != "" {
		log.Fatal(result.Error)
	}
	duration := result.Summary.Statistics.CPUSeconds
	if *printsUnits {
		fmt.Printf("  %s: from %.2f s for %.2f s, %d children\n", name, readyTime, duration, len(result.Children))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.summary.Merge(result.Summary)
	readyTime += duration
	m.durations, m.criticalPath = append(m.durations, duration), max(m.criticalPath, readyTime)
	var units []job.Unit
	units, m.join = job.Advance(m.join, result, m.pendingCount-1)
	if m.pendingCount += len(units) - 1; len(result.Children) == 0 {
		readyTime = m.criticalPath // Only a join unit can be new.
	}
	for index, child := range units {
		m.group.Go(func() { m.runUnit(fmt.Sprint(name, "/", index), readyTime, child) })
	}
}
