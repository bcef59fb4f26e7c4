package repair

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/input/sourcetext"
)

// newDefect returns a defect with one requirement per word, whose letters are the alternatives.
func newDefect(id, requirements string) Defect {
	defect := Defect{ID: id}
	for word := range strings.FieldsSeq(requirements) {
		var requirement Requirement
		for _, letter := range word {
			requirement = requirement.addChange(sourcetext.Insertion{Description: string(letter)})
		}
		defect.Requirements = append(defect.Requirements, requirement)
	}
	return defect
}

// simulatedTrial builds the trial of the insertions whose letters are in applied.
type simulatedTrial struct {
	Trial
	applied string
}

func (s *simulatedTrial) hasAny(letters string) bool { return strings.ContainsAny(s.applied, letters) }

// addDefectUnless adds defect unless one of letters is applied, and reports whether it did.
func (s *simulatedTrial) addDefectUnless(letters string, defect Defect) bool {
	if !s.hasAny(letters) {
		s.Defects = append(s.Defects, defect)
	}
	return !s.hasAny(letters)
}

func runSearch(evaluate func(*simulatedTrial)) (fixes map[string]string, roundCount int) {
	var trials []Trial
	var ids []string
	for next := []Request{{}}; ; roundCount++ {
		for _, request := range next {
			simulated := simulatedTrial{Trial: Trial{Request: request}}
			for _, insertion := range request.Insertions {
				simulated.applied += insertion.Description
			}
			evaluate(&simulated)
			trials = append(trials, simulated.Trial)
		}
		for _, defect := range trials[0].Defects[len(ids):] {
			ids = append(ids, defect.ID)
		}
		advice, requests := FindAdvice(ids, trials)
		if next = requests; next != nil {
			continue
		}
		fixes = map[string]string{}
		for id, entry := range advice {
			if fixes[id] = strings.ReplaceAll(entry.Fix, "\n", ""); !entry.IsFixVerified {
				fixes[id] = "untested " + fixes[id]
			}
		}
		return fixes, roundCount
	}
}

func TestFindAdvice(t *testing.T) {
	for name, test := range map[string]struct {
		evaluate           func(*simulatedTrial)
		expected           map[string]string
		expectedRoundCount int
	}{
		"one change covers two requirements": {
			func(s *simulatedTrial) { s.addDefectUnless("c", newDefect("x", "ac bc")) }, map[string]string{"x": "c"}, 1,
		},
		"an unnecessary change is deleted": {
			func(s *simulatedTrial) { s.addDefectUnless("b", newDefect("x", "a b")) }, map[string]string{"x": "b"}, 2,
		},
		"a new finding is repaired too": {func(s *simulatedTrial) {
			_ = s.addDefectUnless("a", newDefect("x", "a")) || s.addDefectUnless("b", newDefect("y", "b"))
		}, map[string]string{"x": "ab"}, 2},
		"a change is needed only in a further execution": {func(s *simulatedTrial) {
			_ = s.addDefectUnless("a", newDefect("x", "a b")) || s.HasOneExecution || s.addDefectUnless("b", newDefect("x", "b"))
		}, map[string]string{"x": "ab"}, 2},
		"a rejected change is replaced": {func(s *simulatedTrial) {
			s.IsRejected = s.hasAny("a")
			s.addDefectUnless("ab", newDefect("x", "ab"))
		}, map[string]string{"x": "b"}, 2},
		"failed advice is not printed": {
			func(s *simulatedTrial) { s.addDefectUnless("z", newDefect("x", "ab")) }, map[string]string{"x": "untested " + exhaustedAdvice}, 2,
		},
		"a sync uncovers a missing atomicity": {func(s *simulatedTrial) {
			_ = s.addDefectUnless("a", newDefect("x", "a")) || s.addDefectUnless("z", Defect{ID: "y", Pattern: "rename"})
		}, map[string]string{"x": "untested No tested sync helped. rename"}, 1},
		"unexplorable states verify nothing": {func(s *simulatedTrial) {
			s.IsPartial = !s.addDefectUnless("a", newDefect("x", "a"))
		}, map[string]string{"x": "untested a" + inconclusiveNote}, 1},
		"independent findings get their own fixes": {func(s *simulatedTrial) {
			s.addDefectUnless("a", newDefect("x", "a"))
			s.addDefectUnless("b", newDefect("y", "b"))
		}, map[string]string{"x": "a", "y": "b"}, 1},
		"a finding without a candidate keeps its advice": {
			func(s *simulatedTrial) { s.addDefectUnless("z", Defect{ID: "x", Requirements: []Requirement{nil}}) }, map[string]string{}, 0,
		},
		"a sync uncovers a finding of another layer": {func(s *simulatedTrial) {
			_ = s.addDefectUnless("a", newDefect("x", "a")) || s.addDefectUnless("z", Defect{ID: "y", Title: "lost data"})
		}, map[string]string{"x": "untested a" + fmt.Sprintf(revealedFindingNote, "lost data")}, 1},
		"one finding hides that the fix of another fails": {func(s *simulatedTrial) {
			if !s.addDefectUnless("b", newDefect("y", "b")) || !s.hasAny("a") {
				s.addDefectUnless("z", newDefect("x", "a"))
			}
		}, map[string]string{"x": "untested " + exhaustedAdvice, "y": "b"}, 1},
		"two findings hide a third": {func(s *simulatedTrial) {
			s.addDefectUnless("a", newDefect("x", "a"))
			if s.addDefectUnless("b", newDefect("y", "b")); len(s.Defects) == 0 {
				s.addDefectUnless("c", newDefect("z", "c"))
			}
		}, map[string]string{"x": "abc", "y": "abc"}, 2},
	} {
		if actual, roundCount := runSearch(test.evaluate); !maps.Equal(actual, test.expected) || roundCount != test.expectedRoundCount {
			t.Errorf("%s: fixes %q after %d rounds, expected %q after %d", name, actual, roundCount, test.expected, test.expectedRoundCount)
		}
	}
}
