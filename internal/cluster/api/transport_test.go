package api

import (
	"context"
	"math/big"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/result/report"
)

func TestMethodCarriesValuesAndErrors(t *testing.T) {
	echo := Method[report.Report, report.Report]{Name: "echo", RequestLimit: 8192}
	refusal := &Error{Code: Refused, Message: "full", RetryAfter: time.Minute}
	server := httptest.NewTLSServer(echo.NewHandler(func(_ context.Context, request report.Report) (report.Report, error) {
		if request.Name == "" {
			return request, refusal
		}
		return request, nil
	}))
	defer server.Close()
	address := server.Listener.Addr().String()

	sent := report.Report{Name: "not UTF-8: \xff", Summary: report.Summary{
		States:   report.States{Total: report.NewCount(new(big.Int).Lsh(big.NewInt(1), 40_000))},
		Findings: []report.Finding{{CrashedServers: []string{}}},
	}}
	if received, err := echo.Call(t.Context(), server.Client(), address, sent); err != nil || !reflect.DeepEqual(received, sent) {
		t.Errorf("the report changed in transit; error is %v", err)
	}
	if _, err := echo.Call(t.Context(), server.Client(), address, report.Report{}); !reflect.DeepEqual(err, refusal) {
		t.Errorf("error is %#v, expected %#v", err, refusal)
	}

	// The server enforces the limit and the type whatever the caller believes.
	for _, request := range []any{report.Report{Name: strings.Repeat("x", 9000)}, "not a report"} {
		if _, err := (Method[any, Empty]{Name: "echo"}).Call(t.Context(), server.Client(), address, request); !HasCode(err, Invalid) {
			t.Errorf("request of type %T: error is %v, expected the code %s", request, err, Invalid)
		}
	}
	response, err := server.Client().Post(server.URL, "text/plain", strings.NewReader("\xa0"))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("a form's content type got the status %d", response.StatusCode)
	}
}
