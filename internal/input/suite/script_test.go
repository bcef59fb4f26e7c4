package suite

import "testing"

func TestSavedScriptNamesItsContract(t *testing.T) {
	workload := Workload{Script: "# crashcut check --seed 1\nranks = 1\n"}
	if actual, expected := workload.FormatScript("close"), "# crashcut check --seed 1 --contract close\nranks = 1\n"; actual != expected {
		t.Errorf("FormatScript = %q, expected %q", actual, expected)
	}
}
