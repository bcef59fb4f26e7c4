package workload

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/record"
)

// The recorder compares the local state of a rank at a read with that in another execution. This file provides that state.

var readNames = []string{"exists", "list_dir", "read", "read_file", "size"}

// addOperandCalls adds the calls in root to l.operandCalls, apart from those during which the result of another call is a pending
// operand. live must have the variables of the whole expression, which determine the other pending operands.
func (l *liveness) addOperandCalls(root syntax.Node, live liveSet) {
	isShortCircuit := false
	switch node := root.(type) {
	case *syntax.LambdaExpr:
		return
	case *syntax.CallExpr:
		l.operandCalls[node] = live
	case *syntax.CondExpr:
		isShortCircuit = true
	case *syntax.BinaryExpr:
		isShortCircuit = node.Op == syntax.AND || node.Op == syntax.OR
	case *syntax.Comprehension:
		// Only the first evaluation of a read has no pending result. The recorder ignores the state of the others.
		if calls := listIOCalls(node); len(calls) == 1 && isRead(calls[0]) {
			l.operandCalls[calls[0]] = live
		}
		return
	}
	hasPendingResult := false
	syntax.Walk(root, func(operand syntax.Node) bool {
		if operand != root && operand != nil && !hasPendingResult {
			l.addOperandCalls(operand, live)
			hasPendingResult = !isShortCircuit && containsNode(operand, mayCallIO)
		}
		return operand == root
	})
}

func listIOCalls(root syntax.Node) (calls []*syntax.CallExpr) {
	syntax.Walk(root, func(node syntax.Node) bool {
		if mayCallIO(node) {
			calls = append(calls, node.(*syntax.CallExpr))
		}
		return true
	})
	return calls
}

func isRead(call *syntax.CallExpr) bool { return slices.Contains(readNames, getMethodName(call.Fn)) }

// addMessageReads adds the reads in the arguments of call to s.isMessageRead, if call is print or fail and can store no result.
func (s *instrumentedScript) addMessageReads(call *syntax.CallExpr) {
	mayStoreResult := func(node syntax.Node) bool {
		inner, isCall := node.(*syntax.CallExpr)
		return isCall && inner != call && !isRead(inner) &&
			!slices.Contains([]string{"str", "repr", "len", "sorted", ".format", ".join"}, getCalleeName(inner))
	}
	if name := getCalleeName(call); (name == "print" || name == "fail") && !containsNode(call, mayStoreResult) {
		for _, read := range listIOCalls(call) {
			s.isMessageRead[convertPosition(read.Lparen)] = true
		}
	}
}

// addElementReads adds the calls in comprehension to s.isElementRead.
func (s *instrumentedScript) addElementReads(comprehension *syntax.Comprehension) {
	for _, call := range listIOCalls(comprehension) {
		s.isElementRead[convertPosition(call.Lparen)] = true
	}
}

// declareRead is called in the method of io with that name.
func (t *loopTracker) declareRead(name string) {
	if !slices.Contains(readNames, name) {
		record.DeclareRead(t.rank, record.ReadContext{})
		return
	}
	firstDepth := 1
	if t.thread.DebugFrame(1).Callable() == existenceHook {
		firstDepth = 2
	}
	position := convertPosition(t.thread.DebugFrame(firstDepth).Position())
	read := record.ReadContext{IsElement: t.script.isElementRead[position], IsMessage: t.script.isMessageRead[position]}
	for depth := firstDepth; depth < min(t.thread.CallStackDepth(), maximumFrameCount); depth++ {
		caller := t.thread.DebugFrame(depth).Position()
		if lines := t.script.texts[caller.Filename()]; caller.Line > 0 && int(caller.Line) <= len(lines) {
			read.StatementHash = xxh3.HashStringSeed(strings.TrimSpace(lines[caller.Line-1]), read.StatementHash)
		}
	}
	if record.NeedsReadState(t.rank) {
		if state := t.encodeCallers(firstDepth, t.script.operandLiveSets); state != nil {
			read.StateHash = xxh3.Hash(state)
		}
	}
	record.DeclareRead(t.rank, read)
}
