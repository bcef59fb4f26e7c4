package target

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/job/protocol"
)

func (h *screeningHistory) cloneHistory() *screeningHistory {
	clone := *h
	clone.features, clone.causes = maps.Clone(h.features), maps.Clone(h.causes)
	return &clone
}

// restoreHistoryAfterFailure implements protocol.ScreenRequest.IsTentative.
func (s *service) restoreHistoryAfterFailure(saved *screeningHistory, result *protocol.ScreenResult) {
	if slices.ContainsFunc(result.Executions, func(execution protocol.ScreenedExecution) bool { return !execution.IsPassed }) {
		s.history = saved
	}
}
