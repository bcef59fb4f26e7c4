// Package assumption defines the text of an ordering assumption, which adds edges to the persistence graph of a job,
// and decides whether some assumptions imply another. docs/reports.md has the grammar.
package assumption

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// None replaces an assumption for failing crashes that no known edges exclude. No rule implies it.
const None = "none"

// Relation says which edges an Assumption adds.
type Relation string

// The relations.
const (
	// Before orders each First that is not issued after a Second before that Second.
	Before Relation = "before"
	// AtomicWith makes each Second take effect together with the First that precedes it.
	AtomicWith Relation = "atomic with"
	// IsAtomic makes all parts of each First take effect together. It has no Second.
	IsAtomic Relation = "is atomic"
	// MayBeDamaged adds no edge, and has no Second. It limits other rules to the failures of the path of First.
	MayBeDamaged Relation = "may be damaged"
	// MayBeDamagedByRestart is MayBeDamaged for a file that the restart function changes, whether or not the check reaches it.
	MayBeDamagedByRestart Relation = "may be damaged by restart"
	// MayBeChangedByRestart adds no edge. It limits other rules to the crashes after which restart changes only such paths.
	MayBeChangedByRestart Relation = "may be changed by restart"
	// DoesNotFail has no Second. It excludes the executions in which a fault makes a First fail.
	DoesNotFail Relation = "does not fail"
	// BeginsAfterWriteBack is the relation of WriteBackRule.
	BeginsAfterWriteBack Relation = "begins after write-back"
)

// WriteBackRule states that all changes of a killed job are durable when restart begins.
const WriteBackRule = "restart " + string(BeginsAfterWriteBack)

func (r Relation) hasSecond() bool { return r == Before || r == AtomicWith }

func (r Relation) impliesRelation(other Relation) bool {
	return r == other || r == MayBeDamagedByRestart && other == MayBeChangedByRestart
}

// The values of Operation.Phase. Without one, an operation is the persistence of a change, or a mark.
const (
	Returns = "returns"
	Runs    = "runs"
)

// Operation selects nodes of a graph. All fields but Phase are patterns, and an empty one selects everything.
type Operation struct {
	Call, Path string
	// Offset is the position of a write. Ordinal counts, from 1, the calls of one rank with equal Call, Path and Offset.
	Offset, Ordinal string
	// Length, Function, ClientCall and Server describe a disk call of the file system.
	Length, Function, ClientCall, Server string
	// InitialPath is the path that a file of a traced program had before the run, if that differs from Path.
	InitialPath string
	Phase       string
}

// qualifierKeywords precede the patterns after Call and Path, in the order of listPatterns.
var qualifierKeywords = []string{"at", "nth", "of", "in", "for", "on", "initially"}

func (o *Operation) listPatterns() []*string {
	return []*string{&o.Call, &o.Path, &o.Offset, &o.Ordinal, &o.Length, &o.Function, &o.ClientCall, &o.Server, &o.InitialPath}
}

// Assumption is a set of edges.
type Assumption struct {
	// IsInRestart means that the operations follow a first crash.
	IsInRestart bool
	First       Operation
	Relation    Relation
	Second      Operation
}

const restartPrefix = "restart:"

// MoveToRestart returns texts, which are assumptions about the trace of a restart, as those of its job.
func MoveToRestart(texts []string) (moved []string) {
	for _, text := range texts {
		if text != None && text != WriteBackRule && !strings.HasPrefix(text, restartPrefix) {
			text = restartPrefix + " " + text
		}
		moved = append(moved, text)
	}
	slices.Sort(moved)
	return moved
}

func (a Assumption) String() string {
	var words []string
	if a.IsInRestart {
		words = append(words, restartPrefix)
	}
	if words = append(a.First.appendWords(words), string(a.Relation)); a.Relation.hasSecond() {
		words = a.Second.appendWords(words)
	}
	return strings.Join(words, " ")
}

func (o *Operation) appendWords(words []string) []string {
	words = append(words, quoteWord(o.Call))
	if o.Call == "rename" && o.Path != "" {
		words = append(words, "to")
	}
	if strings.HasPrefix(o.Path, "/") {
		words = append(words, quoteWord(o.Path))
	} else if o.Path != "" {
		words = append(words, strconv.Quote(o.Path))
	}
	for index, pattern := range o.listPatterns()[2:] {
		if *pattern != "" {
			words = append(words, qualifierKeywords[index], quoteWord(*pattern))
		}
	}
	if o.Phase != "" {
		words = append(words, o.Phase)
	}
	return words
}

func quoteWord(word string) string {
	if quoted := strconv.Quote(word); len(quoted) != len(word)+2 || strings.Contains(word, " ") {
		return quoted
	}
	return word
}

// parser holds the unread text, and the first error.
type parser struct {
	rest string
	err  error
}

// readWord returns the next word without its quotes.
func (p *parser) readWord() string {
	p.rest = strings.TrimSpace(p.rest)
	if strings.HasPrefix(p.rest, `"`) {
		quoted, err := strconv.QuotedPrefix(p.rest)
		if err != nil {
			p.reportError("a closing quote and valid escapes")
		}
		p.rest = p.rest[len(quoted):]
		word, _ := strconv.Unquote(quoted)
		return word
	}
	word := p.rest[:strings.IndexFunc(p.rest+" ", unicode.IsSpace)]
	p.rest = p.rest[len(word):]
	return word
}

// skipKeywords reads the words of phrase if they follow.
func (p *parser) skipKeywords(phrase string) bool {
	next := *p
	for keyword := range strings.FieldsSeq(phrase) {
		if !strings.HasPrefix(strings.TrimSpace(next.rest), keyword) || next.readWord() != keyword {
			return false
		}
	}
	*p = next
	return true
}

func (p *parser) reportError(expected string) {
	if p.err == nil {
		p.err = fmt.Errorf("expected %s at %.40q", expected, strings.TrimSpace(p.rest))
	}
}

func (p *parser) readPattern(description string) string {
	word := p.readWord()
	if word == "" {
		p.reportError(description)
	} else if _, err := parsePattern(word); err != nil && p.err == nil {
		p.err = err
	}
	return word
}

func (p *parser) readOperation() (o Operation) {
	o.Call = p.readPattern("the name of a call")
	if p.skipKeywords("to") || strings.IndexAny(strings.TrimSpace(p.rest), `/"*`) == 0 {
		o.Path = p.readPattern("a path")
	}
	for index, keyword := range qualifierKeywords {
		if p.skipKeywords(keyword) {
			*o.listPatterns()[2+index] = p.readPattern("a value after " + keyword)
		}
	}
	phases := []string{Returns, Runs}
	if index := slices.IndexFunc(phases, p.skipKeywords); index >= 0 {
		o.Phase = phases[index]
	}
	return o
}

// ParsePrefix returns the assumption with which text begins, and the text after it.
func ParsePrefix(text string) (a Assumption, rest string, err error) {
	p := &parser{rest: text}
	a.IsInRestart = p.skipKeywords(restartPrefix)
	a.First = p.readOperation()
	for _, relation := range []Relation{Before, AtomicWith, IsAtomic, MayBeDamagedByRestart, MayBeDamaged, MayBeChangedByRestart, DoesNotFail, BeginsAfterWriteBack} {
		if a.Relation == "" && p.skipKeywords(string(relation)) {
			a.Relation = relation
		}
	}
	if a.Relation == "" {
		p.reportError(fmt.Sprintf("%q, %q, %q or %q", Before, AtomicWith, IsAtomic, MayBeDamaged))
	} else if a.Relation.hasSecond() {
		a.Second = p.readOperation()
	}
	return a, strings.TrimSpace(p.rest), p.err
}

// ParseText is the inverse of Assumption.String.
func ParseText(text string) (Assumption, error) {
	a, rest, err := ParsePrefix(text)
	if err == nil && rest != "" {
		err = errors.New("unexpected " + strconv.Quote(rest) + " after the assumption")
	}
	return a, err
}
