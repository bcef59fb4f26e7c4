// Package backoff schedules an optional computation at doubling intervals while it has no effect.
package backoff

// ShouldSkipCall reports whether to skip the computation at callCount, which counts the calls since it last had an effect.
// It runs up to toleratedCount, and then at each power of two.
func ShouldSkipCall(callCount, toleratedCount int) bool {
	return callCount > toleratedCount && callCount&(callCount-1) != 0
}
