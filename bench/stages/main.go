// Command stages times each stage of the class engine on one core, in one process.
//
//	go run ./bench/stages [-cpuprofile FILE] [-each] TRACE...
//	go run ./bench/stages -unit-costs TRACE
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/pprof"
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/heap"
	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/lifecycle"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs/oracle"
)

var stageNames = [...]string{"decode", "graph", "program", "explore", "explain", "audit", "restarts", "total"}

type measurement struct {
	durations           [len(stageNames)]time.Duration
	nodeCount, runCount int64
	// auditBytes is what the audit asks to read, and returnedBytes what the disks hold of that.
	auditBytes, returnedBytes int64
}

func main() {
	profilePath := flag.String("cpuprofile", "", "write a CPU profile to this `file`")
	printsEach := flag.Bool("each", false, "print a line per trace")
	printsUnitCosts := flag.Bool("unit-costs", false, "time the unit operations of the roofline on the trace of unit_costs.star")
	flag.Parse()
	runtime.GOMAXPROCS(1)
	defer runtime.KeepAlive(heap.Prepare(heap.TargetBallastSize))
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		exitOnError(err)
		exitOnError(pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	if *printsUnitCosts {
		printUnitCosts(flag.Arg(0))
		return
	}
	var sum measurement
	for _, path := range flag.Args() {
		m := measureTrace(path)
		if *printsEach {
			fmt.Println(m, path)
		}
		for index, duration := range m.durations {
			sum.durations[index] += duration
		}
		sum.nodeCount, sum.runCount = sum.nodeCount+m.nodeCount, sum.runCount+m.runCount
		sum.auditBytes, sum.returnedBytes = sum.auditBytes+m.auditBytes, sum.returnedBytes+m.returnedBytes
	}
	fmt.Println(sum)
}

func (m measurement) String() string {
	text := ""
	for index, name := range stageNames {
		text += fmt.Sprintf("%s %.2f s, ", name, m.durations[index].Seconds())
	}
	return text + fmt.Sprintf("%d nodes, %d runs, %d MiB audited, %d MiB of them stored", m.nodeCount, m.runCount, m.auditBytes>>20, m.returnedBytes>>20)
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func getProcessTime() time.Duration {
	var now unix.Timespec
	exitOnError(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

func measureTrace(path string) (m measurement) {
	stage, start := 0, getProcessTime()
	endStage := func(err error) {
		exitOnError(err)
		now := getProcessTime()
		m.durations[stage], stage, start = now-start, stage+1, now
	}
	recorded, patterns, err := trace.ReadFileWithPatterns(path)
	endStage(err)
	graph, err := persistence.Build(recorded)
	endStage(err)
	program, err := oracle.BuildIndexedProgram(trace.Indexed{Trace: recorded, Order: graph.Order, Patterns: patterns}, "")
	endStage(err)
	table := guard.NewTable(graph)
	result, err := explore.FindClasses(table, program, explore.Options{})
	endStage(err)
	samples := explain.SelectSamples(table, result, explain.SamplePlan{Budget: audit.GetBudget(0)})
	samples = append(samples, explain.Explain(table, result).ListBoundarySamples()...)
	endStage(nil)
	builder := image.NewBuilder(graph)
	for _, sample := range samples {
		disks := builder.Build(sample).GetDisks()
		for index, inner := range disks {
			disks[index] = measuredDisk{inner, &m}
		}
		task.RunProgram(program, disks, func(event int32) bool { return sample.Contains(graph.GetEventNode(event)) })
	}
	endStage(nil)
	_, err = lifecycle.NewRunner(graph, program).Search(protocol.LifecycleRequest{}, lifecycle.Features{})
	endStage(err)
	statespace.CountStates(graph)
	endStage(nil)
	m.nodeCount, m.runCount = int64(graph.GetNodeCount()), result.RunCount
	return m
}

// measuredDisk adds its reads to a measurement.
type measuredDisk struct {
	disk.Disk
	sums *measurement
}

func (d measuredDisk) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	length, err := d.Disk.ReadAt(path, buffer, offset)
	d.sums.auditBytes, d.sums.returnedBytes = d.sums.auditBytes+int64(len(buffer)), d.sums.returnedBytes+int64(length)
	return length, err
}
