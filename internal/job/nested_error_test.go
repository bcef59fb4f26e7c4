package job

import "testing"

func TestNestedJobKeepsDisagreementAmongErrors(t *testing.T) {
	const expected, other = "audit failed: the crash passes in its class", "a.star:3: undefined name"
	for _, messages := range [][2]string{{expected, other}, {other, expected}} {
		nested := NestedJob{}.addResult(Result{Error: messages[0]}).addResult(Result{}).addResult(Result{Error: messages[1]})
		if actual := nested.GetFinalError(); actual != expected {
			t.Errorf("the errors %q give %q, expected %q", messages, actual, expected)
		}
	}
}
