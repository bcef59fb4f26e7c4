// Package browser drives headless Chromium for tests.
package browser

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// Browser is one tab with a profile of its own. Every uncaught exception and console error fails the test.
type Browser struct {
	t   *testing.T
	ctx context.Context
}

// Start skips the test if Chromium is not installed. The browser's time zone is UTC+9.
func Start(t *testing.T) Browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(1400, 1000),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Env("TZ=Asia/Tokyo", "LANGUAGE=en_US"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	ctx, closeAllocator := chromedp.NewExecAllocator(ctx, options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for message, err := range messages {
			if err != nil {
				return
			}
			// The page reports a failed request itself.
			isFailedRequest := strings.Contains(message.String(), "Failed to load resource")
			if message.IsException() || message.Type == chromedp.ConsoleError && !isFailedRequest {
				t.Errorf("console: %s", message)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		closeAllocator()
		cancel()
		<-done
	})
	return Browser{t, ctx}
}

func (b Browser) requireSuccess(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// OpenPage loads url, even if it differs from the current one only in its fragment.
func (b Browser) OpenPage(url string) {
	b.t.Helper()
	b.requireSuccess(chromedp.Do(b.ctx, chromedp.Navigate("about:blank"), chromedp.Navigate(url)))
}

// SetWidth sets the width of the viewport in pixels.
func (b Browser) SetWidth(width int64) {
	b.t.Helper()
	b.requireSuccess(chromedp.Do(b.ctx, chromedp.EmulateViewport(width, 800)))
}

// EvaluateText returns the value of a JavaScript expression as a string.
func (b Browser) EvaluateText(format string, arguments ...any) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String(("+fmt.Sprintf(format, arguments...)+"))"))
	b.requireSuccess(err)
	return text
}

// WaitUntil evaluates a JavaScript expression until it is truthy.
func (b Browser) WaitUntil(format string, arguments ...any) {
	b.t.Helper()
	expression := fmt.Sprintf(format, arguments...)
	for deadline := time.Now().Add(time.Minute); b.EvaluateText("Boolean((%s))", expression) != "true"; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("%s is still false on the page:\n%.3000s", expression, b.EvaluateText("document.body.innerText"))
		}
	}
}

// WaitForText waits until each of texts is visible.
func (b Browser) WaitForText(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.WaitUntil("document.body.innerText.includes(%q)", text)
	}
}

// ClickText focuses and clicks the first control that contains text, once there is one.
func (b Browser) ClickText(text string) {
	b.t.Helper()
	b.WaitUntil(`[...document.querySelectorAll('a, button, label, summary')].some(
		element => element.textContent.includes(%q) && !element.focus() && !element.click())`, text)
}

// EnterText replaces the text of the input whose label starts with label, and submits its form if it has one.
func (b Browser) EnterText(label, text string) {
	b.t.Helper()
	b.WaitUntil(`(input => input && (input.focus(), input.value = %q, input.dispatchEvent(new Event('input')), !input.form?.requestSubmit()))(
		document.querySelector('input[aria-label^=%q]'))`, text, label)
}
