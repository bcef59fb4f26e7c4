package job

import "context"

// PathRecorder receives paths of the machine that a checker has looked up, before any result depends on them. It must be safe for concurrent use.
type PathRecorder func(absolutePaths []string) error

type pathRecorderKey struct{}

// WithPathRecorder returns a context for which GetPathRecorder returns record.
func WithPathRecorder(ctx context.Context, record PathRecorder) context.Context {
	return context.WithValue(ctx, pathRecorderKey{}, record)
}

// GetPathRecorder returns that of WithPathRecorder, or one that does nothing.
func GetPathRecorder(ctx context.Context) PathRecorder {
	if record, exists := ctx.Value(pathRecorderKey{}).(PathRecorder); exists {
		return record
	}
	return func([]string) error { return nil }
}
