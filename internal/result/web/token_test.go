package web

import (
	"crypto/rand"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/browser"
	"lakemoor.example/crashcut/test/testutil"
)

func TestTokenIsNotInTheStorageOfTheSharedOrigin(t *testing.T) {
	b, token := browser.Start(t), rand.Text()
	server := httptest.NewServer(RequireToken(token, NewHandler(newTestSource(t))))
	defer server.Close()
	b.OpenPage(server.URL + "/" + token + "/")
	b.WaitForText("Batches")
	var violation error
	if strings.Contains(b.EvaluateText("Object.values(localStorage).join()"), token) {
		violation = errors.New("localStorage has the token")
	}
	testutil.ExpectKnownBug(t, "a page that another user has served on the port can read the token of a later run", violation)
}
