package web

import (
	"cmp"
	"context"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"io"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/render"
)

//go:embed assets/*.html assets/*.css assets/*.js
var assets embed.FS

var (
	pageTemplate = template.Must(template.ParseFS(assets, "assets/page.html"))
	style        = concatenateAssets("style.css")
	script       = "'use strict';\n" + concatenateAssets("dom.js", "components.js", "views.js", "trace.js", "timeline.js",
		"cluster_page.js", "batch_page.js", "job_page.js", "cause_pages.js", "search_page.js", "router.js")
)

func concatenateAssets(names ...string) string {
	var text strings.Builder
	for _, name := range names {
		content, err := assets.ReadFile("assets/" + name)
		if err != nil {
			panic(err) // The files are embedded.
		}
		text.Write(content)
	}
	return text.String()
}

// pageConfig tells the page's script where its views are.
type pageConfig struct {
	// NeedsToken means that the views are below a path element that only their user knows.
	NeedsToken bool `json:"needs_token,omitempty"`
	// Views has all views of a self-contained file, by their relative URLs. It is nil for the live page.
	Views map[string]any `json:"views,omitempty"`
	// Title and WrittenAt describe a file.
	Title     string    `json:"title,omitempty"`
	WrittenAt time.Time `json:"written_at,omitzero"`
}

// writePage writes a page whose policy permits only its own script and style.
func writePage(output io.Writer, config pageConfig) error {
	const policy = "default-src 'none'; connect-src 'self'; img-src data:; script-src %s; style-src %s"
	return pageTemplate.Execute(output, map[string]any{
		"Policy": fmt.Sprintf(policy, formatDigest(script), formatDigest(style)),
		"Script": template.JS(script), //nolint:gosec // The script and the style are embedded files.
		"Style":  template.CSS(style), //nolint:gosec // As above.
		"Config": config,
	})
}

func formatDigest(source string) string {
	digest := sha256.Sum256([]byte(source))
	return "'sha256-" + base64.StdEncoding.EncodeToString(digest[:]) + "'"
}

// WriteFile writes a page that needs no server. Its title is the jobs' batch name, or defaultTitle if they have no common one.
func WriteFile(ctx context.Context, output io.Writer, defaultTitle string, batch render.Batch, jobs []api.Job, blobs Blobs) error {
	builder := viewBuilder{batch: batch, isFile: true}
	overview := builder.newBatchView(jobs)
	views := map[string]any{"views/batch": overview}
	for index, current := range jobs {
		view := builder.newJobView(index, current)
		views["views/jobs/"+view.Key] = view
		for findingIndex, finding := range current.Report.Findings {
			if view.Findings[findingIndex].TimelineKey != finding.ID {
				continue
			}
			events, err := loadTimeline(ctx, blobs, locateTrace(current, finding))
			if err != nil {
				return fmt.Errorf("timeline of %s: %w", current.Report.Name, err)
			}
			views["views/jobs/"+view.Key+"/timelines/"+finding.ID] = events
		}
	}
	return writePage(output, pageConfig{Views: views, Title: cmp.Or(overview.Name, defaultTitle, "Report"), WrittenAt: time.Now()})
}
