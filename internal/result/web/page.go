package web

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"io"
	"strconv"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/render"
)

var (
	//go:embed assets/page.html
	pageSource string
	//go:embed assets/style.css
	style string
	//go:embed assets/dom.js
	domScript string
	//go:embed assets/trace.js
	traceScript string
	//go:embed assets/timeline.js
	timelineScript string
	//go:embed assets/pages.js
	pagesScript string

	pageTemplate = template.Must(template.New("page").Parse(pageSource))
)

// writePage writes the page with the views that it would otherwise fetch, by their relative URLs.
// resources is nil for the live page. The page's policy permits only its own script and style.
func writePage(output io.Writer, resources map[string]any) error {
	script := "'use strict';\n" + domScript + traceScript + timelineScript + pagesScript
	return pageTemplate.Execute(output, map[string]any{
		"Policy":    fmt.Sprintf("default-src 'none'; connect-src 'self'; img-src data:; script-src %s; style-src %s", formatDigest(script), formatDigest(style)),
		"Script":    template.JS(script), //nolint:gosec // The script and the style are embedded files.
		"Style":     template.CSS(style), //nolint:gosec // As above.
		"Resources": resources,
	})
}

func formatDigest(source string) string {
	digest := sha256.Sum256([]byte(source))
	return "'sha256-" + base64.StdEncoding.EncodeToString(digest[:]) + "'"
}

// WriteFile writes a page that needs no server. jobs[i] is the job of batch.Reports[i].
func WriteFile(ctx context.Context, output io.Writer, batch render.Batch, jobs []api.Job, blobs Blobs) error {
	resources := map[string]any{"views/batch": newBatchView(batch, strconv.Itoa)}
	for index, current := range jobs {
		key := strconv.Itoa(index)
		resources["views/jobs/"+key] = newJobView(batch, key, current)
		if len(current.Report.Findings) == 0 {
			continue
		}
		events, err := loadTimeline(ctx, blobs, current.Spec.Trace)
		if err != nil {
			return fmt.Errorf("timeline of %s: %w", current.Report.Name, err)
		}
		resources["views/jobs/"+key+"/timeline"] = events
	}
	return writePage(output, resources)
}
