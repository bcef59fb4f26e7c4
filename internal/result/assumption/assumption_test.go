package assumption

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestTextSurvivesParsing(t *testing.T) {
	for _, path := range []string{"/a", "/a b", "/é", "/\xff\n", `/"`, "/*{", "before", "to", `\`} {
		first := Operation{Call: "rename", Path: EscapeLiteral(path), Ordinal: "2", Server: "storage 1"}
		for _, expected := range []Assumption{
			{First: first, Relation: IsAtomic},
			{IsInRestart: true, First: first, Relation: Before, Second: Operation{Call: "fsync", Phase: Returns}},
			{First: Operation{Call: "start"}, Relation: AtomicWith, Second: first},
		} {
			text := expected.String()
			if actual, err := ParseText(text); err != nil || actual != expected || !NewRules(text).ImpliesAll([]string{text}) {
				t.Errorf("%s is parsed as %+v, %v, or does not imply itself", text, actual, err)
			}
		}
	}
}

func TestInvalidTextNamesItsError(t *testing.T) {
	for text, expected := range map[string]string{
		"write /a":                         `expected "before"`,
		"write a before mark":              `at "a before mark"`,
		"write /a before":                  "the name of a call",
		`write /a before mark "x`:          "closing quote",
		"write /{1 is atomic":              "closing brace",
		"write /{3..1} is atomic":          "ascending",
		"write /{0..9999999999} is atomic": "use *",
	} {
		if _, err := ParseText(text); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("ParseText(%q) returned %v, expected %q", text, err, expected)
		}
	}
}

func TestImplication(t *testing.T) {
	const required = `write /run/history.{0..3} at 8 before mark "saved 3"`
	for expected, lists := range map[bool][]string{
		true: {
			required, `write /run/history.* before mark "saved 3"`, `* before mark`,
			`write /run/history.{0,1} before mark "saved *";write /run/history.{2..9} at 8 before mark "saved 3"`,
		},
		false: {
			None, `write /run/history.{0..2} before mark "saved 3"`, `write /* before mark "saved 3"`,
			`write at 0 before mark`, `write nth * before mark`, `write before mark "saved"`, `restart: write before mark`,
			`write atomic with mark`, `write /run/history.{*} before mark`,
		},
	} {
		for _, list := range lists {
			if NewRules(strings.Split(list, ";")...).ImpliesAll([]string{required}) != expected {
				t.Errorf("ImpliesAll is %t for the rules %s", !expected, list)
			}
		}
	}
	if rules := NewRules(None, "write /a1 is atomic"); len(rules.ListMissing([]string{None, "write /a* is atomic"})) != 2 {
		t.Error("a rule implies None, or a literal implies a wildcard")
	}
}

func TestMergedNumbersMatchExactlyTheirValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var all, selected []Assumption
		for value := range 12 {
			path := fmt.Sprintf([]string{"/a.%d", "/a.%03d"}[value%2*random.IntN(2)], 4*value)
			if all = append(all, Assumption{First: Operation{Call: "write", Path: path}, Relation: IsAtomic}); random.IntN(3) > 0 {
				selected = append(selected, all[value])
			}
		}
		merged := MergeNumbers(selected)
		for _, each := range all {
			if NewRules(merged...).ImpliesAll([]string{each.String()}) != slices.Contains(selected, each) || len(merged) > 1 {
				t.Fatalf("%v are merged into %q, which is wrong for %v", selected, merged, each)
			}
		}
	}
}

func TestLongListsOfNumbersMatchNothingElse(t *testing.T) {
	newAssumption := func(name any) Assumption {
		return Assumption{First: Operation{Call: "write", Path: fmt.Sprint("/out/", name)}, Relation: IsAtomic}
	}
	for _, count := range []int{20, expansionLimit + 100} {
		var selected []Assumption
		for index := range count {
			selected = append(selected, newAssumption(index*index))
		}
		merged := MergeNumbers(selected)
		rules := NewRules(merged...)
		if !rules.ImpliesAll(merged) || !rules.ImpliesAll([]string{selected[0].String(), selected[count/2].String(), selected[count-1].String()}) {
			t.Errorf("the %d rules for %d numbers do not imply those", len(merged), count)
		}
		for _, name := range []any{"restart", 2, count*count + 1} {
			if rules.ImpliesAll([]string{newAssumption(name).String()}) {
				t.Errorf("the rules for %d numbers imply %v", count, newAssumption(name))
			}
		}
	}
}
