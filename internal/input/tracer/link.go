package tracer

import (
	"path"
	"path/filepath"
	"strings"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/trace"
)

// relocateLinks makes the symbolic links of t independent of roots, the real paths of its servers' directories.
// It leaves a link that enters none of them unchanged; writing an image refuses that link.
func relocateLinks(t *trace.Trace, roots []string) {
	for _, events := range [][]trace.Event{t.Setup, t.Events} {
		for index := range events {
			if event := &events[index]; event.Op == trace.Symlink {
				event.Name = relocateLinkTarget(event, t.Servers, roots)
			}
		}
	}
}

func relocateLinkTarget(link *trace.Event, servers []trace.Server, roots []string) string {
	directory, rest := "/", link.Name
	if !path.IsAbs(rest) {
		if filepath.IsLocal(path.Join(".", path.Dir(link.Path), rest)) {
			return link.Name
		}
		rest = path.Join(roots[link.Process], path.Dir(link.Path), rest)
	}
	// Only links outside the traced directories are resolved here. Those inside depend on the crash.
	for rest != "" {
		var name string
		var err error
		name, rest, _ = strings.Cut(rest, "/")
		if directory, err = filepath.EvalSymlinks(path.Join(directory, name)); err != nil {
			break
		}
		for server, root := range roots {
			if inside, isInside := capture.GetRelativePath(root, directory); isInside {
				return image.FormatLinkTarget(servers[server].Name, strings.TrimSuffix(strings.TrimSuffix(inside, "/")+"/"+rest, "/"))
			}
		}
	}
	return link.Name
}
