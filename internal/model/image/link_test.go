package image_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
)

func TestLinksResolveInsideTheImageOrAreRefused(t *testing.T) {
	for target, isInside := range map[string]bool{
		"../file": true, "/file": true, "/d/up/file": true, image.FormatLinkTarget("server0", "/file"): true, "../../server0/file": true,
		t.TempDir(): false, "../../other/file": false, "/../../file": false, "up/../../file": false, "missing/../../../../file": false,
	} {
		setup := []trace.Event{
			{Op: trace.Create, Path: "/file"}, {Op: trace.Write, Path: "/file", Data: []byte("content")}, {Op: trace.Mkdir, Path: "/d"},
			{Op: trace.Symlink, Path: "/d/up", Name: ".."}, {Op: trace.Symlink, Path: "/d/link", Name: target},
		}
		g, directory := buildGraph(t, tracetest.NewSingleServer(trace.DefaultModel, setup, nil)), t.TempDir()
		err := image.NewBuilder(g).Build(g.NewSet()).WriteDirectory(directory)
		linkPath := filepath.Join(directory, "server0/d/link")
		if content, _ := os.ReadFile(linkPath); isInside && string(content) != "content" {
			t.Errorf("the link to %s leads to %q (%v), expected the image's file", target, content, err)
		}
		if _, linkErr := os.Lstat(linkPath); !isInside && (!errors.Is(err, image.ErrLinkLeavesImage) || linkErr == nil) {
			t.Errorf("the link to %s gives the error %v, expected ErrLinkLeavesImage and no link", target, err)
		}
	}
}
