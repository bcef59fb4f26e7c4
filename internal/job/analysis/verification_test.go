package analysis

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

func TestConcurrentVerificationEqualsSerialVerification(t *testing.T) {
	runner, newSpec := newPooledRunner(t, ExecuteUnit)
	defaultSize := costlyImageSize
	defer func() { costlyImageSize = defaultSize }()
	runJob := func(spec job.Spec, imageSize int) (summary report.Summary, message string, kinds []string) {
		costlyImageSize = imageSize
		summary, failure, err := job.RunUnits(func(unit job.Unit) (job.Result, error) {
			kinds = append(kinds, unit.DescribeKind())
			return runner.Execute(t.Context(), spec, unit)
		})
		if err != nil {
			t.Fatal(err)
		}
		summary.Statistics = report.Statistics{}
		return summary, failure.Message, kinds
	}
	spec := newSpec("/broken")
	expected, _, _ := runJob(spec, defaultSize)
	actual, message, kinds := runJob(spec, 0)
	if len(expected.Findings) != 1 || !reflect.DeepEqual(actual, expected) || message != "" || !slices.Contains(kinds, string(confirmKind)) {
		t.Errorf("the units %q gave %+v and the error %q, expected a confirmation and %+v", kinds, actual, message, expected)
	}
	_, message, kinds = runJob(newSpec("/inconsistent"), 0)
	if !strings.HasPrefix(message, "audit failed") || kinds[len(kinds)-1] != string(auditKind) {
		t.Errorf("the units %q ended with the error %q, expected the audit unit to fail", kinds, message)
	}
}
