package render

import (
	"encoding/xml"
	"fmt"
	"io"
	"strings"

	"lakemoor.example/crashcut/internal/result/report"
)

type junitSuite struct {
	XMLName  xml.Name    `xml:"testsuite"`
	Name     string      `xml:"name,attr"`
	Tests    int         `xml:"tests,attr"`
	Failures int         `xml:"failures,attr"`
	Errors   int         `xml:"errors,attr"`
	Skipped  int         `xml:"skipped,attr"`
	Cases    []junitCase `xml:"testcase"`
}

type junitCase struct {
	Name      string `xml:"name,attr"`
	ClassName string `xml:"classname,attr"`
	// Time is in core-seconds.
	Time    float64       `xml:"time,attr"`
	Failure *junitProblem `xml:"failure"`
	Error   *junitProblem `xml:"error"`
	Skipped *junitProblem `xml:"skipped"`
	Output  string        `xml:"system-out,omitempty"`
}

type junitProblem struct {
	Message string `xml:"message,attr"`
	Type    string `xml:"type,attr,omitempty"`
	Text    string `xml:",chardata"`
}

// WriteJUnit prints one test case per job. A job with unjudged states is an error, because CI
// systems show a skipped case as a success. A job whose findings are all accepted is skipped.
func WriteJUnit(output io.Writer, batch Batch) error {
	suite := junitSuite{Name: "crashcut", Tests: len(batch.Reports)}
	names := assignCaseNames(batch.Reports)
	for index, jobReport := range batch.Reports {
		verdict := batch.GetGateVerdict(jobReport)
		testCase := junitCase{Name: names[index], ClassName: "crashcut", Time: float64(int64(jobReport.Statistics.CPUSeconds*1000)) / 1000}
		problem := &junitProblem{Message: DescribeJob(jobReport), Type: string(verdict), Text: formatJob(batch, jobReport)}
		switch verdict {
		case report.VerdictFailed:
			testCase.Failure = problem
			suite.Failures++
		case report.VerdictError, report.VerdictUnknown:
			testCase.Error = problem
			suite.Errors++
		case report.VerdictAccepted:
			testCase.Skipped, problem.Type = problem, ""
			suite.Skipped++
		case report.VerdictBounded:
			testCase.Output = problem.Text
		case report.VerdictPassed:
		}
		suite.Cases = append(suite.Cases, testCase)
	}
	encoded, err := xml.MarshalIndent(struct {
		XMLName xml.Name `xml:"testsuites"`
		Suite   junitSuite
	}{Suite: suite}, "", "  ")
	if err != nil {
		return err
	}
	_, err = io.WriteString(output, xml.Header+string(encoded)+"\n")
	return err
}

// assignCaseNames returns a distinct name for each job, because CI systems keep only one case per name.
func assignCaseNames(reports []report.Report) []string {
	names, isUsed := make([]string, len(reports)), map[string]bool{}
	for index, jobReport := range reports {
		name := jobReport.Name
		for occurrence := 2; isUsed[name]; occurrence++ {
			name = fmt.Sprintf("%s (%d)", jobReport.Name, occurrence)
		}
		names[index], isUsed[name] = name, true
	}
	return names
}

func formatJob(batch Batch, jobReport report.Report) string {
	w := textWriter{batch: batch}
	w.writeJob(jobReport)
	return strings.TrimSpace(w.String())
}
