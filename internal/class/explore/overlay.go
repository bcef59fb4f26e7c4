package explore

import (
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// This file implements task.OverlayContext.

func (x *explorer) SetOverlay(overlay any) { x.overlay = overlay }

func (x *explorer) GetOverlay() any { return x.overlay }

func (x *explorer) BranchOnCondition(condition task.Condition) bool {
	return x.engine.BranchOnCondition(guard.Guard(condition))
}
