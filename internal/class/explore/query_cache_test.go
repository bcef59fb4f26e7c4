package explore

import (
	"errors"
	"testing"

	"lakemoor.example/crashcut/sdk/task"
)

func TestFailuresWithOneMessageStayDistinct(t *testing.T) {
	x, first := new(explorer), &task.Failure{Damage: "lost", File: "/a", Message: "differs"}
	for _, failure := range []*task.Failure{first, {Damage: "lost", File: "/b", Message: "differs"}, {Damage: "torn", File: "/a", Message: "differs"}} {
		if interned := x.internError(failure); !errors.Is(interned, failure) {
			t.Errorf("%+v has become %+v", failure, interned)
		}
	}
	if interned := x.internError(new(*first)); !errors.Is(interned, first) {
		t.Errorf("a copy of %+v is not interned", first)
	}
}
