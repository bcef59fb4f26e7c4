package finding

import (
	"fmt"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// isSiteAtFault reports whether the code after the crash explains failure better than cause.
func isSiteAtFault(failure task.Failure, cause Cause) bool {
	return failure.Site != trace.Site{} && (!failure.IsSiteTentative || cause.Kind == report.Atomicity)
}

func getSiteID(failure task.Failure) string {
	return hashFields([]string{string(failure.Layer), failure.Damage, failure.Site.Function})
}

// AttributeToSite gives found the cause ID, the title and the fix that name failure.Site.
// Its orderings then only describe the crash.
func AttributeToSite(found *report.Finding, failure task.Failure) {
	site := failure.Site
	found.CauseID, found.Title = getSiteID(failure), failure.Damage+" in "+site.Function
	found.SiteID = ""
	found.Fix = fmt.Sprintf("Correct %s (%s:%d), or the code that it calls. It runs after the crash.", site.Function, site.File, site.Line)
}
