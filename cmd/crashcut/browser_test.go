package main

import (
	"io"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/test/browser"
	"lakemoor.example/crashcut/test/testutil"
)

// markupName would add an element to the page, and end its data, if it were not kept as text.
const markupName = `<img id="injected"><!--<script>`

// waitForTimeline requires the colors of a lost operation and of an ordering below the overview.
func waitForTimeline(b browser.Browser) {
	b.WaitUntil(`(canvas => canvas?.width > 500 && [0xff2f24d1, 0xfffc3f8a].every(color => new Uint32Array(
		canvas.getContext('2d').getImageData(110, 30, canvas.width - 110, canvas.height - 30).data.buffer).includes(color))
	)(document.querySelector('canvas'))`)
}

func TestReportFileInBrowser(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	b := browser.Start(t)
	w.writeFile("in/"+markupName+".star", w.readFile("in/broken.star"))
	w.writePattern("in/wide.star", "juicefs",
		night.Parameters{Bug: "no_sync", Ranks: 12, Steps: 2, Writes: 1, TransferSize: 3901, StripeCount: 1, StripeSize: 4096})
	w.runCommand(1, "check", "in", "--engine", "classes", "--html", "report.html")
	b.OpenPage("file://" + w.getPath("report.html"))
	b.WaitForText("4 jobs: 3 failed, 1 passed", "2 causes", "crashcut check in · written ")

	b.ClickText(markupName)
	b.WaitForText("power loss on storage", "Expected", "Recovered", "1 lost disk call", "save.star:8")
	waitForTimeline(b)
	b.WaitUntil("document.querySelector('h1').textContent.includes(%q) && !document.getElementById('injected')", markupName)

	b.ClickText("all jobs")
	b.ClickText("wide")
	waitForTimeline(b)
	b.WaitUntil("window.initialHeight = document.querySelector('canvas').height")
	b.ClickText("Show all 12 ranks")
	b.ClickText("Whole trace")
	b.WaitUntil("document.querySelector('canvas').height > window.initialHeight")
	waitForTimeline(b)
}

// forwardPort relays connections to the address that getDestination returns, as an SSH tunnel does, and returns its own address.
func (w *workspace) forwardPort(getDestination func() string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.requireSuccess(err)
	w.Cleanup(func() { _ = listener.Close() })
	relay := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for incoming, err := listener.Accept(); err == nil; incoming, err = listener.Accept() {
			if outgoing, err := net.Dial("tcp", getDestination()); err != nil {
				_ = incoming.Close()
			} else {
				go relay(outgoing, incoming)
				go relay(incoming, outgoing)
			}
		}
	}()
	return listener.Addr().String()
}

func TestLivePageInBrowser(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	b := browser.Start(t)
	w.startCluster()
	var printed atomic.Pointer[url.URL]
	tunnel := w.forwardPort(func() string { return "127.0.0.1:" + printed.Load().Port() })
	startPage := func(t *testing.T, configPath string) string {
		scoped := *w
		scoped.T = t
		parsed, err := url.Parse(scoped.startCommand("web", "--port", "0", "--config", configPath))
		w.requireSuccess(err)
		printed.Store(parsed)
		return "http://" + strings.Replace(tunnel, "127.0.0.1", parsed.Hostname(), 1) + parsed.Path
	}
	t.Run("first server", func(t *testing.T) {
		b.OpenPage(startPage(t, "cluster/client.json"))
		b.WaitForText("2 workers", "leader")
	})
	b.WaitForText(`"crashcut web" is not answering`)

	// The token of the first server, which anyone on its port may have read since, is invalid.
	secondURL := startPage(t, "cluster/client.json")
	b.WaitForText(`Open the URL that your "crashcut web" printed`)
	b.OpenPage(secondURL)
	b.WaitForText("2 workers")
	findingID := w.parseReports(w.runCommand(1, "submit", "in/broken.star", "--batch", "monday", "--json").stdout, 1)[0].Findings[0].ID
	w.runCommand(1, "submit", "in", "--batch", markupName, "--target", filepath.Join(binaryDirectory, otherTargetName), "--html", "batch.html")
	b.ClickText(markupName)
	b.WaitForText("2 jobs: 1 failed, 1 passed")
	b.WaitUntil("!document.getElementById('injected')")
	b.ClickText("2 jobs in all batches")
	firstBuild, err := digest.HashFile(filepath.Join(binaryDirectory, "stripefs"))
	w.requireSuccess(err)
	b.WaitUntil("document.querySelector('dd')?.innerText.match(/build %.12s\\sbroken by .* in monday/)", firstBuild)
	b.ClickText("broken")
	waitForTimeline(b)
	b.ClickText("Causes")
	b.WaitForText("1 cause in all batches")
	b.EnterText("Go to", findingID)
	b.WaitForText("Finding " + findingID + " in 2 jobs")
	b.EvaluateText("document.querySelector('tbody td:last-child a').click()")
	waitForTimeline(b)
	b.ClickText(markupName)
	b.WaitForText("2 jobs: ")
	b.ClickText("broken")
	waitForTimeline(b)

	replay := exec.Command("sh", "-c",
		b.EvaluateText("[...document.querySelectorAll('dd')].find(dd => /^crashcut/.test(dd.innerText)).innerText"))
	replay.Dir, replay.Env = t.TempDir(), append(os.Environ(), "CRASHCUT_CONFIG=", "PATH="+binaryDirectory+":"+os.Getenv("PATH"))
	replayOutput, _ := replay.CombinedOutput() // The exit status of a failure that reproduces is 1.
	w.requireText(string(replayOutput), "the failure reproduces")

	// A colleague's browser has no token of this developer, and the link holds none.
	tunnel = w.forwardPort(func() string { return "127.0.0.1:" + printed.Load().Port() })
	link := "http://" + strings.Replace(tunnel, "127.0.0.1", printed.Load().Hostname(), 1) + b.EvaluateText("location.pathname + location.hash")
	w.runCommand(0, "cluster", "issue", "bob", "--authority", "cluster/credentials/authority.json", "--output", "bob.json")
	colleagueURL := startPage(t, "bob.json")
	b.OpenPage(link)
	b.WaitForText(`Open the URL that your "crashcut web" printed`)
	b.OpenPage(colleagueURL)
	b.OpenPage(link)
	waitForTimeline(b)

	b.OpenPage("file://" + w.getPath("batch.html"))
	b.WaitForText(markupName+" · written ", "Submitted ")
}
