// Command counting runs the units of a tally, and prints what they cost and how long their longest chain is.
//
//	go run ./bench/counting [-classes DIRECTORY] [-budget N] [-workers N] [-units] TRACE...
//
// DIRECTORY holds the artifact "classes" of each trace that has findings, as HASH.classes, where HASH is that of the
// trace. Without it, only the total is counted. Times are those of a unit's thread, so they exclude most of the
// garbage collector's.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math/big"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/execution"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/persistence"
	"lakemoor.example/crashcut/internal/report"
	"lakemoor.example/crashcut/internal/tally"
)

var (
	classesDirectory = flag.String("classes", "", "read the classes of the traces from this `directory`")
	budget           = flag.Int64("budget", 0, "the tally budget, or 0 for the default")
	workerCount      = flag.Int("workers", runtime.GOMAXPROCS(0), "the number of units that run at once")
	printsUnits      = flag.Bool("units", false, "print a line per unit")
)

// measurement is one job in progress.
type measurement struct {
	spec        job.Spec
	environment job.Environment
	slots       chan struct{}
	group       sync.WaitGroup

	mutex        sync.Mutex
	join         *job.Unit
	pendingCount int
	summary      report.Summary
	durations    []time.Duration
	criticalPath time.Duration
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

func getThreadTime() time.Duration {
	var now unix.Timespec
	exitOnError(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

func measureTrace(path string) {
	directory, err := os.MkdirTemp("", "counting")
	exitOnError(err)
	defer os.RemoveAll(directory)
	m := &measurement{spec: job.Spec{Options: job.Options{TallyBudget: *budget}}, slots: make(chan struct{}, *workerCount), pendingCount: 1}
	m.environment, err = execution.Runner{Blobs: execution.NewLocalBlobs(directory), ScratchRoot: directory}.NewEnvironment()
	exitOnError(err)
	data, err := os.ReadFile(path)
	exitOnError(err)
	m.spec.Trace, err = m.environment.PutBlob(context.Background(), data)
	exitOnError(err)
	graph, err := persistence.ReadGraphWithoutData(path)
	exitOnError(err)
	classes, err := tally.ReadClasses(filepath.Join(*classesDirectory, m.spec.Trace.String()+".classes"))
	if !errors.Is(err, fs.ErrNotExist) {
		exitOnError(err)
	}
	classes.Precount = tally.Precount{}
	start := time.Now()
	m.runUnit("root", 0, func() (job.Result, error) {
		return tally.Start(context.Background(), graph, classes, m.spec, m.environment)
	})
	m.group.Wait()
	var sum time.Duration
	for _, duration := range m.durations {
		sum += duration
	}
	untallied := new(big.Int)
	for _, entry := range m.summary.Unexplorable {
		if entry.Reason == report.TallyBudgetReason {
			untallied.Add(untallied, entry.States.ToInt())
		}
	}
	share := new(big.Float).Quo(new(big.Float).SetInt(untallied), new(big.Float).SetInt(m.summary.States.Total.ToInt()))
	fmt.Printf("%s: %d units, %.2f s in all, longest %.2f s, critical path %.2f s, wall %.2f s, over the budget %.2g, counts %.8s\n",
		filepath.Base(path), len(m.durations), sum.Seconds(), slices.Max(m.durations).Seconds(), m.criticalPath.Seconds(),
		time.Since(start).Seconds(), share, job.HashBytes(fmt.Append(nil, m.summary.States)))
}

// runUnit runs a unit that could start at readyTime if there were a worker for each, and then its descendants.
func (m *measurement) runUnit(name string, readyTime time.Duration, execute func() (job.Result, error)) {
	m.slots <- struct{}{}
	runtime.LockOSThread()
	start := getThreadTime()
	result, err := execute()
	duration := getThreadTime() - start
	runtime.UnlockOSThread()
	<-m.slots
	if exitOnError(err); result.Error != "" {
		log.Fatal(result.Error)
	}
	if *printsUnits {
		fmt.Printf("  %s: from %.2f s for %.2f s, %d children\n", name, readyTime.Seconds(), duration.Seconds(), len(result.Children))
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
	for index, unit := range units {
		m.group.Go(func() {
			m.runUnit(fmt.Sprint(name, "/", index), readyTime, func() (job.Result, error) {
				return tally.Execute(context.Background(), m.spec, unit, m.environment)
			})
		})
	}
}
