package target

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// resumeFormat is that of invocation.ResumeVariable: the output descriptor, connection.sentLength and connection.received.
	resumeFormat = "%d %d %x"
	// maxResumedLength is beyond the length of the requests that fit in an environment variable.
	maxResumedLength = 64 << 10
)

// IsRequested reports whether crashcut has started this process, which must then call Definition.Serve.
func IsRequested() bool {
	return len(os.Args) == 2 && os.Args[1] == Subcommand || os.Getenv(invocation.ResumeVariable)+os.Getenv(invocation.ProbeVariable) != ""
}

// connection carries the protocol. A program has used its arguments before it learns of a trace, so it executes itself again
// with the recorded ones. The new process repeats the requests so far, and omits the replies that were sent.
type connection struct {
	input  io.Reader
	output *os.File
	// received and sentLength describe the exchange until hasTrace is set.
	received                     []byte
	sentLength, omittedLength    int
	hasTrace, isResumed, isProbe bool
	arguments                    []byte
}

// newConnection moves the protocol from the standard output, which then leads to the standard error.
func newConnection(input io.Reader) (*connection, error) {
	state := os.Getenv(invocation.ResumeVariable)
	c := &connection{isResumed: state != ""}
	var descriptor int
	var requests []byte
	var err error
	if c.isResumed {
		_, err = fmt.Sscanf(state, resumeFormat, &descriptor, &c.omittedLength, &requests)
		unix.CloseOnExec(descriptor)
	} else if descriptor, err = unix.FcntlInt(uintptr(unix.Stdout), unix.F_DUPFD_CLOEXEC, 0); err == nil {
		err = unix.Dup3(unix.Stderr, unix.Stdout, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("redirect standard output: %w", err)
	}
	c.input, c.output = io.MultiReader(bytes.NewReader(requests), input), os.NewFile(uintptr(descriptor), "protocol output")
	return c, nil
}

func (c *connection) Read(buffer []byte) (int, error) {
	length, err := c.input.Read(buffer)
	if !c.hasTrace && len(c.received) < maxResumedLength {
		c.received = append(c.received, buffer[:length]...)
	}
	return length, err
}

func (c *connection) Write(data []byte) (int, error) {
	omittedLength := min(c.omittedLength, len(data))
	length, err := c.output.Write(data[omittedLength:])
	c.omittedLength, c.sentLength = c.omittedLength-omittedLength, c.sentLength+length
	return omittedLength + length, err
}

// restoreArguments takes the content of invocation.ArgumentsFile. It does not return if it replaces the process.
func (c *connection) restoreArguments(arguments []byte, hasProgram bool) error {
	if c.hasTrace && !bytes.Equal(arguments, c.arguments) {
		return protocol.MarkTransient(errors.New("the target process has the arguments of another trace"))
	}
	if c.hasTrace, c.arguments = true, arguments; len(arguments) == 0 && hasProgram || c.isResumed {
		return nil
	}
	if _, err := unix.FcntlInt(c.output.Fd(), unix.F_SETFD, 0); err != nil {
		return err
	}
	// Package os would otherwise add the descriptor to the poller before Serve does.
	if err := unix.SetNonblock(unix.Stdin, false); err != nil {
		return err
	}
	state := invocation.ResumeVariable + "=" + fmt.Sprintf(resumeFormat, c.output.Fd(), c.sentLength, c.received)
	return unix.Exec(record.ExecutablePath, strings.Split(os.Args[0]+string(arguments), "\x00"), append(os.Environ(), state))
}

func (d Definition) printProbe(tracePath string) error {
	fmt.Fprint(os.Stderr, invocation.ProbeStartLine)
	_, err := fmt.Fprintln(os.Stdout, invocation.ProbePrefix+d.computeProbe(tracePath, 1), d.computeProbe(tracePath, math.MaxInt))
	return err
}

// matchesProbe reports whether the check gives the digest expected. That of an earlier trace has only the first word.
func (d Definition) matchesProbe(tracePath, expected string) bool {
	first, second, hasSecond := strings.Cut(expected, " ")
	return d.computeProbe(tracePath, 1) == first && (!hasSecond || d.computeProbe(tracePath, math.MaxInt) == second)
}

// verifyLocalFiles returns an error if the check of t sees other local files than during the recording.
func (s *service) verifyLocalFiles(t *Trace, request protocol.OpenRequest) error {
	err, expected := invocation.VerifyLocalFiles(t.Workload.Files[invocation.LocalFilesFile]), string(t.Workload.Files[invocation.ProbeFile])
	if err != nil || expected == "" || s.connection.isProbe || request.IsOtherBuild || s.definition.matchesProbe(request.TracePath, expected) {
		return err
	}
	return errors.New("a file in a directory of --sandbox-read is hidden or has changed since the recording; restore it, or record again")
}

// computeProbe returns a digest of the disk calls and the results of the tasks on the initial disks, and after the first eventCount
// events of listProbedEvents with and without the changes that are not synced. Beyond one event, it includes listSingleLosses.
func (d Definition) computeProbe(tracePath string, eventCount int) string {
	s, hash := &service{definition: d, connection: &connection{isResumed: true, isProbe: true}}, sha256.New()
	var states []persistence.Set
	if _, err := s.Open(protocol.OpenRequest{TracePath: tracePath}); err != nil {
		fmt.Fprintln(hash, err) // The job reports it.
	} else {
		states = []persistence.Set{s.graph.NewSet()}
		events := listProbedEvents(s.graph)
		for _, lastEvent := range events[:min(len(events), eventCount)] {
			synced, killed := s.graph.NewSet(), s.graph.NewSet()
			for event := range lastEvent + 1 {
				synced.Add(s.graph.GetEventNode(event))
				killed.Add(s.graph.GetEventNode(event))
				for node, end := s.graph.GetPersistNodes(event); node < end; node++ {
					killed.Add(node)
				}
			}
			s.graph.CloseDownward(synced)
			s.graph.CloseDownward(killed)
			if states = append(states, synced, killed); eventCount > 1 {
				states = append(states, listSingleLosses(s.graph, synced, killed, len(events))...)
			}
		}
	}
	for _, state := range slices.CompactFunc(states, slices.Equal) {
		var disks []disk.Disk
		for server, inner := range image.NewBuilder(s.graph).Build(state).GetDisks() {
			disks = append(disks, &disk.Observed{Inner: inner, Observe: func(call disk.Call) { fmt.Fprintln(hash, server, call) }})
		}
		failures, limits := task.RunProgram(s.program, disks, func(event int32) bool { return state.Contains(s.graph.GetEventNode(event)) })
		fmt.Fprintln(hash, len(failures), len(limits))
	}
	return fmt.Sprintf("%x", hash.Sum(nil))
}

// listSingleLosses returns states that lack one of the latest changes that killed has and synced has not, and what follows from it.
// The eventCount probed events share one budget.
func listSingleLosses(g *persistence.Graph, synced, killed persistence.Set, eventCount int) (states []persistence.Set) {
	const maxStateCount, nodeBudget = 256, 1 << 19
	stateCount := min(maxStateCount, nodeBudget/(g.GetNodeCount()+1)) / eventCount
	for node := persistence.Node(g.GetNodeCount()) - 1; node >= 0 && len(states) < stateCount; node-- {
		if killed.Contains(node) && !synced.Contains(node) {
			lost, state := g.NewSet(), slices.Clone(killed)
			lost.Add(node)
			g.CloseUpward(lost)
			state.Subtract(lost)
			states = append(states, state)
		}
	}
	return states
}

// listProbedEvents returns the last event, and the end of the last call at each source line. A large graph has only the latest lines.
func listProbedEvents(g *persistence.Graph) []int32 {
	const minEventCount, nodeBudget = 8, 1 << 19
	t, maxEventCount := g.Trace, max(minEventCount, nodeBudget/(g.GetNodeCount()+1))
	events, isListed := []int32{int32(len(t.Events)) - 1}, map[string]bool{}
	for index := len(t.Events) - 1; index >= 0 && len(events) < maxEventCount; index-- {
		if event := &t.Events[index]; event.Op == trace.CallEnd {
			call := &t.Calls[event.Call]
			if key := fmt.Sprint(call.Name, call.Site); !isListed[key] {
				events, isListed[key] = append(events, int32(index)), true
			}
		}
	}
	return events
}
