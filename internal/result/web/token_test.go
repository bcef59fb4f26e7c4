package web

import (
	"crypto/rand"
	"net/http/httptest"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/browser"
)

func TestTokenIsNotInTheStorageOfTheSharedOrigin(t *testing.T) {
	b, token := browser.Start(t), rand.Text()
	server := httptest.NewServer(RequireToken("run.localhost", token, NewHandler(newTestSource(t))))
	defer server.Close()
	b.OpenPage(strings.Replace(server.URL, "127.0.0.1", "run.localhost", 1) + "/" + token + "/")
	b.WaitForText("Batches")
	for _, sharedHost := range []string{"127.0.0.1", "localhost", "earlier.localhost"} {
		sharedURL := strings.Replace(server.URL, "127.0.0.1", sharedHost, 1)
		if b.OpenPage(sharedURL + "/other/page"); b.EvaluateText("location.hostname + localStorage.length") != sharedHost+"0" {
			t.Errorf("a page of %s can read %s", sharedHost, b.EvaluateText("Object.values(localStorage)"))
		}
		b.OpenPage(sharedURL + "/#causes=")
		b.WaitForText("in all batches")
	}
}
