// Command stages times each stage of the class engine on one core, in one process.
//
//	go run ./bench/stages [-cpuprofile FILE] [-each] TRACE...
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

	"lakemoor.example/crashcut/internal/explain"
	"lakemoor.example/crashcut/internal/explore"
	"lakemoor.example/crashcut/internal/guard"
	"lakemoor.example/crashcut/internal/heap"
	"lakemoor.example/crashcut/internal/image"
	"lakemoor.example/crashcut/internal/persistence"
	"lakemoor.example/crashcut/internal/protocol"
	"lakemoor.example/crashcut/internal/statespace"
	"lakemoor.example/crashcut/internal/trace"
	"lakemoor.example/crashcut/oracle"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

var stageNames = [...]string{"decode", "graph", "program", "explore", "explain", "audit", "total"}

type measurement struct {
	durations                       [len(stageNames)]time.Duration
	nodeCount, runCount, auditBytes int64
}

func main() {
	profilePath := flag.String("cpuprofile", "", "write a CPU profile to this `file`")
	printsEach := flag.Bool("each", false, "print a line per trace")
	flag.Parse()
	runtime.GOMAXPROCS(1)
	heap.AdviseHugePages()
	heap.StartPacing()
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		exitOnError(err)
		exitOnError(pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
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
		sum.nodeCount, sum.runCount, sum.auditBytes = sum.nodeCount+m.nodeCount, sum.runCount+m.runCount, sum.auditBytes+m.auditBytes
	}
	fmt.Println(sum)
}

func (m measurement) String() string {
	text := ""
	for index, name := range stageNames {
		text += fmt.Sprintf("%s %.2f s, ", name, m.durations[index].Seconds())
	}
	return text + fmt.Sprintf("%d nodes, %d runs, %d MiB audited", m.nodeCount, m.runCount, m.auditBytes>>20)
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
	recorded, err := trace.ReadFile(path)
	endStage(err)
	graph, err := persistence.Build(recorded)
	endStage(err)
	recorded.Order = graph.Order
	program, err := oracle.BuildProgram(recorded, "")
	endStage(err)
	table := guard.NewTable(graph)
	result, err := explore.FindClasses(table, program, protocol.ExploreRequest{})
	endStage(err)
	samples := append(explain.Explain(table, result).ListBoundarySamples(), explain.SelectSamples(table, result.SampledPaths, 0, 1)...)
	endStage(nil)
	builder := image.NewBuilder(graph)
	for _, sample := range samples {
		disks := builder.Build(sample).GetDisks()
		m.auditBytes += replayImage(program, disks, func(event int32) bool { return sample.Contains(graph.GetEventNode(event)) })
	}
	endStage(nil)
	statespace.CountStates(graph)
	endStage(nil)
	m.nodeCount, m.runCount = int64(graph.GetNodeCount()), result.RunCount
	return m
}

// replayImage runs program and returns the number of bytes that it asked to read.
func replayImage(program task.Program, disks []disk.Disk, hasExecuted func(int32) bool) (byteCount int64) {
	for index, inner := range disks {
		disks[index] = &disk.Observed{Inner: inner, Observe: func(call disk.Call) { byteCount += int64(call.Length) }}
	}
	task.RunProgram(program, disks, hasExecuted)
	return byteCount
}
