package suite

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// state is an immutable abstract file system, which knows the calls that succeed on it and change it.
type state interface {
	listOperations() []operation
	// listFinalSyncs returns the statements that make all changes durable.
	listFinalSyncs() []string
}

// operation is one line of a script. getResult returns the state after it.
type operation struct {
	statement string
	getResult func() state
}

// sequenceSet numbers all sequences of one length that start in one state.
type sequenceSet struct {
	start state
	// count is the number of sequences. rests holds the sequences after each first operation, if length exceeds 1.
	length, count int
	rests         []*sequenceSet
}

func newSequenceSet(start state, length int) *sequenceSet {
	return buildSequenceSet(start, length, map[string]*sequenceSet{})
}

func buildSequenceSet(start state, length int, cache map[string]*sequenceSet) *sequenceSet {
	key := fmt.Sprint(length, start)
	if cache[key] != nil {
		return cache[key]
	}
	set, operations := &sequenceSet{start: start, length: length}, start.listOperations()
	if cache[key] = set; length == 1 {
		set.count = len(operations)
		return set
	}
	for _, first := range operations {
		rest := buildSequenceSet(first.getResult(), length-1, cache)
		set.rests, set.count = append(set.rests, rest), set.count+rest.count
	}
	return set
}

// getStatements returns the sequence with the given index, followed by its final syncs.
func (s *sequenceSet) getStatements(index int, random *rand.Rand) []string {
	if s.length == 1 {
		last := s.start.listOperations()[index]
		return append([]string{last.statement}, shuffleFinalSyncs(last.getResult(), random)...)
	}
	first := 0
	for ; index >= s.rests[first].count; first++ {
		index -= s.rests[first].count
	}
	return append([]string{s.start.listOperations()[first].statement}, s.rests[first].getStatements(index, random)...)
}

// drawStatements returns a random sequence, followed by its final syncs. Each kind of call is equally likely,
// however many arguments it can take.
func drawStatements(start state, length int, random *rand.Rand) []string {
	statements, final := drawCalls(start, length, random)
	return append(statements, shuffleFinalSyncs(final, random)...)
}

// drawCalls is drawStatements without the syncs. It also returns the final state.
func drawCalls(current state, length int, random *rand.Rand) (statements []string, _ state) {
	for range length {
		var names []string
		operations := map[string][]operation{}
		for _, candidate := range current.listOperations() {
			name, _, _ := strings.Cut(candidate.statement, "(")
			if operations[name] == nil {
				names = append(names, name)
			}
			operations[name] = append(operations[name], candidate)
		}
		next := drawElement(random, operations[drawElement(random, names...)]...)
		statements, current = append(statements, next.statement), next.getResult()
	}
	return statements, current
}

// shuffleFinalSyncs varies the order, because on a journaling file system the first sync hides a fault in the others.
func shuffleFinalSyncs(final state, random *rand.Rand) []string {
	syncs := final.listFinalSyncs()
	random.Shuffle(len(syncs), func(a, b int) { syncs[a], syncs[b] = syncs[b], syncs[a] })
	return syncs
}

// labelPlaceholder stands in a statement for a label of io.pattern that no other statement has.
const labelPlaceholder = "LABEL"

// formatFunction returns the definition of a Starlark function.
func formatFunction(name, parameters string, statements ...string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\ndef %s(%s):\n", name, parameters)
	for index, statement := range statements {
		fmt.Fprintf(&text, "    %s\n", strings.ReplaceAll(statement, labelPlaceholder, fmt.Sprintf(`"%s %d"`, name, index)))
	}
	return text.String()
}
