package schedules

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"
	"go.starlark.net/syntax"
)

// This file is a reference without reductions and rewrites. It runs a script on the stock interpreter and on a model of
// one directory and one file, in every interleaving of its calls and of the stripes of each call.

const (
	stripeCount, stripeSize = 3, 4096
	maximumRankCount        = 3
	// maximumCallDepth ends the loops without a limit.
	maximumCallDepth = 22
)

// modelNames are the possible names in the directory, in ascending order. Those that end with d are directories.
var modelNames = []string{"a1", "a2", "ad", "b1", "bd"}

// callNode is the state of a rank: its next call, after the results on the path from the root.
type callNode struct {
	results []starlark.Value
	// name is empty if the rank has ended, perhaps with failure.
	name, failure string
	arguments     starlark.Tuple
	// labels are those of all earlier marks, and messages the output since the previous call.
	labels, messages []string
	children         map[string]*callNode
}

type modelFiles struct {
	names uint8
	data  [stripeCount]byte
}

type modelState struct {
	files, durable modelFiles
	nodes          [maximumRankCount]*callNode
	// doneStripes and readData belong to the current call of each rank.
	doneStripes [maximumRankCount]uint8
	readData    [maximumRankCount][stripeCount]byte
	runningRank int
	// isLateWait is whether the last wait of rank 0 has begun after the end of all other ranks.
	isLateWait bool
}

// interleavingReference has the least number of preemptions and timeouts that leads to each crash and to each error.
type interleavingReference struct {
	run             starlark.Value
	rankCount       int
	otherNames      []string
	costs           map[modelState]int
	crashes, errors map[string]int
	// hasStuckWait is whether a wait of rank 0 fails although all other ranks have ended.
	hasStuckWait bool
	// failingRanks has a bit for each rank with an element of errors.
	failingRanks uint
}

var errNoResult = errors.New("the call has no result yet")

// modelErrno is an error that io.attempt catches.
type modelErrno string

func (e modelErrno) Error() string         { return string(e) }
func (e modelErrno) String() string        { return "errno " + string(e) }
func (e modelErrno) Type() string          { return "errno" }
func (e modelErrno) Freeze()               {}
func (e modelErrno) Truth() starlark.Bool  { return true }
func (e modelErrno) Hash() (uint32, error) { return 0, e }

// newNode runs rank until it has used results.
func (r *interleavingReference) newNode(rank int, results []starlark.Value) *callNode {
	node, remaining := &callNode{results: results, children: map[string]*callNode{}}, results
	io := &starlarkstruct.Module{Name: "io", Members: starlark.StringDict{}}
	addMethod := func(name string, call func(*starlark.Thread, starlark.Tuple) (starlark.Value, error)) {
		io.Members[name] = starlark.NewBuiltin(name, func(t *starlark.Thread, _ *starlark.Builtin, a starlark.Tuple, _ []starlark.Tuple) (starlark.Value, error) {
			return call(t, a)
		})
	}
	for name := range strings.FieldsSeq("exists list_dir create unlink mkdir rmdir write read fsync fsync_dir mark barrier") {
		addMethod(name, func(_ *starlark.Thread, arguments starlark.Tuple) (result starlark.Value, _ error) {
			if len(remaining) == 0 {
				node.name, node.arguments = name, arguments
				return nil, errNoResult
			}
			if result, remaining, node.messages = remaining[0], remaining[1:], nil; name == "mark" {
				node.labels = append(node.labels, string(arguments[0].(starlark.String)))
			}
			if errno, isErrno := result.(modelErrno); isErrno {
				return nil, errno
			} else if names, isListing := result.(starlark.Tuple); isListing {
				return starlark.NewList(slices.Clone(names)), nil
			}
			return result, nil
		})
	}
	addMethod("open", func(*starlark.Thread, starlark.Tuple) (starlark.Value, error) { return starlark.None, nil })
	addMethod("attempt", func(thread *starlark.Thread, arguments starlark.Tuple) (starlark.Value, error) {
		_, err := starlark.Call(thread, arguments[0], arguments[1:], nil)
		if errno, isErrno := errors.AsType[modelErrno](err); isErrno {
			return starlark.String(errno), nil
		}
		return starlark.None, err
	})
	thread := &starlark.Thread{Print: func(_ *starlark.Thread, message string) { node.messages = append(node.messages, message) }}
	if _, err := starlark.Call(thread, r.run, starlark.Tuple{io, starlark.MakeInt(rank)}, nil); err != nil && node.name == "" {
		node.failure = err.Error()
	}
	return node
}

// callOnNames returns the result of a call that has one request.
func (r *interleavingReference) callOnNames(state *modelState, node *callNode) starlark.Value {
	var bit uint8
	lacksParent := false
	if path, isPath := slices.Concat(node.arguments, starlark.Tuple{starlark.None})[0].(starlark.String); isPath {
		bit = 1 << (1 + slices.Index(modelNames, string(path[strings.LastIndex(string(path), "/")+1:]))) >> 1
		lacksParent = strings.HasPrefix(string(path), "/ad/") && !slices.Contains(state.files.listNames(), "ad")
	}
	switch isPresent := state.files.names&bit != 0; {
	case node.name == "exists":
		return starlark.Bool(isPresent)
	case node.name == "list_dir":
		var names starlark.Tuple
		for _, name := range append(state.files.listNames(), r.otherNames...) {
			names = append(names, starlark.String(name))
		}
		return names
	case lacksParent:
		return modelErrno("no such file or directory")
	case node.name == "mkdir" && isPresent:
		return modelErrno("file exists")
	case node.name == "mkdir" || node.name == "create":
		state.files.names |= bit
	case (node.name == "unlink" || node.name == "rmdir") && !isPresent:
		return modelErrno("no such file or directory")
	case node.name == "unlink" || node.name == "rmdir":
		state.files.names &^= bit
	case node.name == "fsync":
		state.durable.data = state.files.data
	case node.name == "fsync_dir":
		state.durable.names = state.files.names
	}
	return starlark.None
}

func (f modelFiles) listNames() (names []string) {
	for index, name := range modelNames {
		if f.names>>index&1 != 0 {
			names = append(names, name)
		}
	}
	return names
}

// listSuccessors returns the states after each possible next request of rank.
func (r *interleavingReference) listSuccessors(state modelState, rank int) (successors []modelState) {
	node := state.nodes[rank]
	if node.name == "" || node.name == "barrier" || len(node.results) >= maximumCallDepth {
		return nil
	}
	if node.name != "read" && node.name != "write" {
		result := r.callOnNames(&state, node)
		return []modelState{r.endCall(state, rank, result)}
	}
	offset, _ := starlark.AsInt32(node.arguments[1])
	length, _ := starlark.AsInt32(node.arguments[2])
	data, _ := node.arguments[2].(starlark.String)
	first, end := offset/stripeSize, (offset+max(length, len(data))+stripeSize-1)/stripeSize
	for stripe := first; stripe < end; stripe++ {
		next := state
		if next.doneStripes[rank] |= 1 << stripe; next.doneStripes[rank] == state.doneStripes[rank] {
			continue
		}
		if node.name == "write" {
			next.files.data[stripe] = data[0]
		} else {
			next.readData[rank][stripe] = next.files.data[stripe]
		}
		if next.doneStripes[rank] == 1<<end-1<<first {
			var result []byte
			for position := offset; position < offset+length; position++ {
				result = append(result, next.readData[rank][position/stripeSize])
			}
			next = r.endCall(next, rank, starlark.Bytes(result))
		}
		successors = append(successors, next)
	}
	return successors
}

func (r *interleavingReference) endCall(state modelState, rank int, result starlark.Value) modelState {
	node, key := state.nodes[rank], string(state.readData[rank][:])
	if _, isData := result.(starlark.Bytes); !isData {
		key = result.String()
	}
	if node.children[key] == nil {
		node.children[key] = r.newNode(rank, append(slices.Clip(node.results), result))
	}
	if rank == 0 && slices.Contains(node.messages, "wait") {
		state.isLateWait = !slices.ContainsFunc(state.nodes[1:r.rankCount], func(other *callNode) bool { return other.name != "" })
	}
	state.nodes[rank], state.doneStripes[rank], state.readData[rank] = node.children[key], 0, [stripeCount]byte{}
	return state
}

func formatCrash(labels, names []string, data string) string {
	return fmt.Sprintln(slices.Compact(slices.Sorted(slices.Values(labels))), names, data)
}

func lowerCost(costs map[string]int, key string, cost int) {
	if known, isKnown := costs[key]; !isKnown || cost < known {
		costs[key] = cost
	}
}

// addOutcomes adds the errors of state, a kill, and a power loss that takes all unsynced changes.
func (r *interleavingReference) addOutcomes(state modelState, cost int) {
	var labels []string
	for rank, node := range state.nodes[:r.rankCount] {
		labels = append(labels, node.labels...)
		if strings.HasPrefix(node.failure, "fail: timeout") || rank == 0 && node.name != "" && len(node.results) >= maximumCallDepth {
			r.hasStuckWait = r.hasStuckWait || state.isLateWait
		} else if node.failure != "" {
			lowerCost(r.errors, node.failure, cost)
			r.failingRanks |= 1 << rank
		}
	}
	for _, files := range []modelFiles{state.files, state.durable} {
		lowerCost(r.crashes, formatCrash(labels, files.listNames(), string(files.data[:])), cost)
	}
}

// visitState reports whether the number of states is within stateLimit.
func (r *interleavingReference) visitState(state modelState, cost, stateLimit int) bool {
	if known, isKnown := r.costs[state]; isKnown && known <= cost {
		return true
	}
	r.costs[state] = cost
	r.addOutcomes(state, cost)
	if !slices.ContainsFunc(state.nodes[:r.rankCount], func(node *callNode) bool { return node.name != "barrier" }) {
		for rank := range r.rankCount {
			state = r.endCall(state, rank, starlark.None)
		}
		state.runningRank = -1
		return r.visitState(state, cost, stateLimit)
	}
	canContinue := state.runningRank >= 0 && r.listSuccessors(state, state.runningRank) != nil
	for offset := range r.rankCount {
		rank := (max(state.runningRank, 0) + offset) % r.rankCount
		for _, next := range r.listSuccessors(state, rank) {
			nextCost := cost
			if next.runningRank = rank; canContinue && offset > 0 {
				nextCost++
			}
			if next.nodes[rank] != state.nodes[rank] && slices.Contains(next.nodes[rank].messages, "limit") {
				nextCost++
			}
			if len(r.costs) > stateLimit || !r.visitState(next, nextCost, stateLimit) {
				return false
			}
		}
	}
	return true
}

// enumerateInterleavings returns nil if generated has more than stateLimit states.
func enumerateInterleavings(generated styledScript, stateLimit int) (*interleavingReference, error) {
	options := &syntax.FileOptions{While: true, Recursion: true, Set: true}
	predeclared := starlark.StringDict{"raise_timeout": starlark.Universe["fail"]}
	globals, err := starlark.ExecFileOptions(options, &starlark.Thread{}, "a.star", generated.source, predeclared)
	if err != nil {
		return nil, err
	}
	r := &interleavingReference{
		run: globals["run"], rankCount: generated.rankCount, costs: map[modelState]int{}, crashes: map[string]int{}, errors: map[string]int{},
	}
	if generated.directory == "/" {
		r.otherNames = []string{"file"}
	}
	files := modelFiles{names: generated.initialNames, data: [stripeCount]byte{'o', 'o', 'o'}}
	state := modelState{files: files, durable: files, runningRank: -1}
	for rank := range r.rankCount {
		state.nodes[rank] = r.newNode(rank, nil)
	}
	if !r.visitState(state, 0, stateLimit) {
		return nil, nil
	}
	return r, nil
}

func listKeysWithinBound(costs map[string]int, bound int) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(costs)), func(key string) bool { return costs[key] > bound })
}
