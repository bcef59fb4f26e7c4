package lazy

import (
	"hash/maphash"

	"go.starlark.net/resolve"
	"go.starlark.net/syntax"
)

// progressInterval is the number of iterations of a while statement between two tests of its progress.
const progressInterval = 256

// progressMonitor notices a while statement whose variables have stopped changing. The stock interpreter then decides
// whether it ends, which it does far sooner.
type progressMonitor struct {
	loop                        *syntax.WhileStmt
	iterationCount, repeatCount int
	fingerprint                 uint64
	// longest is the longest string so far, such as the file that the loop scans, and longestHash its hash.
	longest     string
	longestHash uint64
}

var fingerprintSeed = maphash.MakeSeed()

// isWithoutProgress follows each iteration. It compares two consecutive iterations of two consecutive intervals.
func (m *progressMonitor) isWithoutProgress(e *evaluator) bool {
	if m.iterationCount++; m.iterationCount < progressInterval || m.iterationCount%progressInterval > 1 {
		return false
	}
	var fingerprint uint64
	var visitNode func(syntax.Node) bool
	visitNode = func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.AssignStmt:
			if _, isVariable := node.LHS.(*syntax.Ident); isVariable { // A variable that only accumulates controls nothing.
				syntax.Walk(node.RHS, visitNode)
				return false
			}
		case *syntax.Ident:
			switch binding, _ := node.Binding.(*resolve.Binding); {
			case binding == nil:
			case binding.Scope == resolve.Local:
				fingerprint += m.hashProgress(e, e.frame.locals[binding.Index], true) * uint64(2*binding.Index+1)
			case binding.Scope == resolve.Cell || binding.Scope == resolve.Free:
				fingerprint += m.hashProgress(e, e.frame.getCaptured(binding).current, true)
			}
		case *syntax.DefStmt, *syntax.LambdaExpr:
			return false
		}
		return true
	}
	syntax.Walk(m.loop, visitNode)
	if m.repeatCount++; fingerprint != m.fingerprint {
		m.fingerprint, m.repeatCount = fingerprint, 0
	}
	return m.repeatCount >= 3
}

// hashProgress hashes the values that v has in any state, without their conditions. Of a container, it hashes the first and the
// last few elements if visitsElements is set.
func (m *progressMonitor) hashProgress(e *evaluator, v value, visitsElements bool) (hash uint64) {
	const endLength = 8
	var elements []guarded
	for _, current := range listCases(e.resolveMerge(v)) {
		switch current := current.value.(type) {
		case *text:
			for _, part := range current.spans {
				hash += maphash.Comparable(fingerprintSeed, [2]int64{part.offset, part.end})
			}
		case *number:
			hash += maphash.Comparable(fingerprintSeed, [2]int64{current.minimum, current.maximum})
		case *list:
			elements = current.entries
		case *table:
			elements = listEntries(current.values)
		default:
			if content, _, isString := asString(current); isString { // Quoting it would take 20 ns per byte.
				hash += m.hashString(content)
			} else if current != nil && isHashable(current) {
				hash += maphash.String(fingerprintSeed, current.String())
			}
		}
	}
	for index, element := range elements {
		if visitsElements && (index < endLength || index >= len(elements)-endLength) {
			hash += m.hashProgress(e, element.value, false)
		}
	}
	return hash
}

func (m *progressMonitor) hashString(content string) uint64 {
	if len(content) < len(m.longest) {
		return maphash.String(fingerprintSeed, content)
	}
	if content != m.longest { // Equal addresses need no comparison.
		m.longest, m.longestHash = content, maphash.String(fingerprintSeed, content)
	}
	return m.longestHash
}
