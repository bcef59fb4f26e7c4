package sourcetext

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
)

func TestCanonicalFormDependsOnTheModuleOfAnAmbiguousName(t *testing.T) {
	const strict, lax = "def validate(io): io.read('/a')", "def validate(io): pass"
	listForms := func(mainName, thirdModule, firstContent, secondContent string) []string {
		main := "load('first.star', a = 'validate')\nload('second.star', b = 'validate')\nload('" + thirdModule + "', c = 'validate')\n" +
			"def check(io): a(io); b(io); c(io)"
		parsed := ParseWorkload(trace.Workload{Main: mainName, Files: map[string][]byte{
			mainName: []byte(main), "first.star": []byte(firstContent), "second.star": []byte(secondContent),
		}})
		return []string{parsed.FormatReachableCode("check"), parsed.FormatUndocumentedCode("check")}
	}
	original := listForms("main.star", "first.star", strict, lax)
	if !slices.Equal(listForms("renamed.star", "first.star", strict, lax), original) {
		t.Error("the name of the main file changes a form")
	}
	for change, forms := range map[string][]string{
		"another module":   listForms("main.star", "second.star", strict, lax),
		"swapped contents": listForms("main.star", "first.star", lax, strict),
	} {
		for index, form := range forms {
			if form == original[index] {
				t.Errorf("%s: form %d is unchanged", change, index)
			}
		}
	}
}
