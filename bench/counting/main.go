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
	"strings"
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

	mutex   sync.Mutex
	tree    job.Tree
	summary report.Summary
	// The times are in seconds.
	durations []float64
	// endTimes maps the path of a finished unit to the end of its longest chain of dependencies.
	endTimes map[string]float64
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
		slots:  make(chan struct{}, *workerCount), tree: job.NewTree(), endTimes: map[string]float64{},
	}
	m.spec = job.Spec{Trace: m.putFile(path), Target: m.putFile(*targetPath), Options: job.Options{TallyBudget: *budget}}
	start := time.Now()
	m.runUnit(job.RootPath, 0, job.Unit{})
	m.group.Wait()
	untallied := new(big.Int)
	for _, entry := range m.summary.Unexplorable {
		if entry.Reason == report.TallyBudgetReason {
			untallied.Add(untallied, entry.States.ToInt())
		}
	}
	share := new(big.Float).Quo(new(big.Float).SetInt(untallied), new(big.Float).SetInt(m.summary.States.Total.ToInt()))
	fmt.Printf("%s: %d units, %.2f s in all, longest %.2f s, critical path %.2f s, wall %.2f s, over the budget %.2g, counts %.8s\n",
		filepath.Base(path), len(m.durations), m.summary.Statistics.CPUSeconds, slices.Max(m.durations), m.getEndTime(job.RootPath),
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
	m.durations, m.endTimes[name] = append(m.durations, duration), readyTime+duration
	for index, path := range m.tree.ApplyResult(&m.summary, name, result).AddedPaths {
		child, startTime := m.tree.Pending[path], m.endTimes[name]
		if parentPath, isJoin := strings.CutSuffix(path, "/j"); isJoin {
			startTime = m.getEndTime(parentPath)
		} else if index >= len(result.Children) {
			startTime = m.getEndTime(job.RootPath)
		}
		m.group.Go(func() { m.runUnit(path, startTime, child) })
	}
}

// getEndTime returns the latest of m.endTimes in the subtree at rootPath.
func (m *measurement) getEndTime(rootPath string) (latest float64) {
	for path, endTime := range m.endTimes {
		if strings.HasPrefix(path+"/", rootPath+"/") {
			latest = max(latest, endTime)
		}
	}
	return latest
}
