package job

import (
	"testing"

	"lakemoor.example/crashcut/internal/step"
)

func TestNestedJobKeepsDisagreementAmongErrors(t *testing.T) {
	expected := step.Failure{Message: "audit failed: the crash passes in its class", Code: step.Disagreement}
	disagreement, other := Result{Error: expected.Message, ErrorCode: expected.Code}, Result{Error: "a.star:3: undefined name"}
	for _, results := range [][2]Result{{disagreement, other}, {other, disagreement}} {
		nested := NestedJob{}.addResult(results[0]).addResult(Result{}).addResult(results[1])
		if actual := nested.GetFailure(); actual != expected {
			t.Errorf("the errors %q and %q give %+v, expected %+v", results[0].Error, results[1].Error, actual, expected)
		}
	}
}
