package console

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const (
	browserTimeout = 4 * time.Minute
	waitTimeout    = time.Minute
	// graphExpression is the Cytoscape.js instance of the page.
	graphExpression = `document.getElementById('graph')?._cyreg?.cy`
)

// browser is one tab of headless Chromium. Its methods end the test on failure.
type browser struct {
	t   *testing.T
	ctx context.Context
	url string

	mutex sync.Mutex
	// problems has the exceptions, the violations of the Content-Security-Policy and the requests to other URLs.
	problems []string
}

func startBrowser(t *testing.T, url string) *browser {
	require.Program(t, "chromium")
	// Chromium's child processes may still write to the profile after it exits, which would fail the cleanup of t.TempDir.
	home, err := os.MkdirTemp("", "qcmesh-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(home) })
	ctx, cancelTimeout := context.WithTimeout(context.Background(), browserTimeout)
	t.Cleanup(cancelTimeout)
	// The allocator disables Chromium's sandbox only for root, which cannot use it.
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath("chromium"), chromedp.DisableGPU, chromedp.UserDataDir(filepath.Join(home, "profile")),
		chromedp.Env("HOME="+home, "XDG_CONFIG_HOME="+home, "XDG_CACHE_HOME="+home),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancelAllocator)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(cancelTab)
	t.Cleanup(func() { _ = chromedp.Cancel(ctx) })
	require.Available(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 800))) // A container may deny the sandbox to other users.

	b := &browser{t: t, ctx: ctx, url: url}
	messages, requests := chromedp.Console(ctx), chromedp.Events(ctx, network.RequestWillBeSent)
	go func() {
		for message, err := range messages {
			isError := message.Type == chromedp.ConsoleException || message.Type == "error"
			if err == nil && isError && !strings.HasPrefix(message.Text, "Failed to load resource") { // The tests cause those.
				b.addProblem(fmt.Sprint(message.Type, ": ", message.Text))
			}
		}
	}()
	go func() {
		for event, err := range requests {
			if err == nil && !strings.HasPrefix(event.Request.URL, url) && !strings.HasPrefix(event.Request.URL, "data:") {
				b.addProblem("request to " + event.Request.URL)
			}
		}
	}()
	t.Cleanup(func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		for _, problem := range b.problems {
			t.Error(problem)
		}
	})
	b.runActions(chromedp.Navigate(url))
	return b
}

func (b *browser) addProblem(problem string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.problems = append(b.problems, problem)
}

func (b *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

func evaluateScript[Result any](b *browser, expression string) Result {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[Result](expression))
	require.NoError(b.t, err)
	return result
}

func (b *browser) waitUntil(condition string) {
	b.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !evaluateScript[bool](b, "Boolean("+condition+")"); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("timeout after %s waiting for %s in:\n%s", waitTimeout, condition, evaluateScript[string](b, "document.body.innerText"))
		}
	}
}

func (b *browser) waitForText(selector string, fragments ...string) {
	b.t.Helper()
	for _, fragment := range fragments {
		b.waitUntil(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, fragment))
	}
}

func (b *browser) waitForCount(selector string, count int) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, count))
}

func (b *browser) waitForVertex(label string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("%s?.nodes().some((node) => node.data('label') === %q)", graphExpression, label))
}

// clickElement finds and clicks the element in one step, because the page may replace it at any poll.
func (b *browser) clickElement(selector string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("[document.querySelector(%q)].some((element) => element && (element.click(), true))", selector))
}

func (b *browser) clickVertex(label string) {
	b.t.Helper()
	b.waitForVertex(label)
	point := evaluateScript[[]float64](b, fmt.Sprintf(`(() => {
		const graph = %s, bounds = graph.container().getBoundingClientRect(), { x, y } = graph.nodes('[label=%q]').renderedPosition();
		return [bounds.x + x, bounds.y + y];
	})()`, graphExpression, label))
	b.runActions(chromedp.MouseClickXY(point[0], point[1]))
}

// openRoute calls wait, and logs the time that the page has taken.
func (b *browser) openRoute(route string, wait func()) {
	b.t.Helper()
	start := time.Now()
	evaluateScript[string](b, fmt.Sprintf("location.hash = %q", "#/"+route))
	wait()
	b.t.Logf("%s took %s", route, time.Since(start).Round(time.Millisecond))
}

// saveScreenshot does nothing unless `go test -artifacts` keeps the file.
func (b *browser) saveScreenshot(name string) {
	b.t.Helper()
	if flag.Lookup("test.artifacts").Value.String() == "true" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), image, 0o600))
	}
}

func TestBrowserShowsEveryPageAtTheDesignSize(t *testing.T) {
	server := startServer(t, newView(t, buildPopulation(designPopulation, false)))
	b := startBrowser(t, server.url)

	b.waitForCount("#map i", 600)
	t.Logf("the first page took %.0f ms", evaluateScript[float64](b, "performance.now()"))
	b.waitForCount("#map i.unreachable", 4)
	b.waitForText("#tiles", "99 / 100", "596 / 600", "2,001", "1 disabled epoch", "20,011", "1 equivocated, 2 revoked")
	b.waitForText("#problems", "Group 17: no ready majority")
	b.waitForText("#holds", "overloaded", "1,000", "42")
	b.waitForCount("#banners p", 0)
	b.saveScreenshot("mesh")
	b.clickElement("#map th.unavailable button")
	b.waitForText("#group", "Group 17", "3 of 6 ready", "node-102", "connection refused")
	b.saveScreenshot("group")

	b.openRoute("committees", func() { b.waitForText("#committees", "1–50 of 2,001 epochs") })
	b.saveScreenshot("committees")
	b.clickElement(".pager button:last-child")
	b.waitForText("#committees", "51–100 of 2,001 epochs")
	b.runActions(chromedp.SendKeys(chromedp.CSS("input"), "bank-03"))
	b.waitForCount("#committees tbody tr", 1)
	b.waitUntil(`location.hash === '#/committees?filter=bank-03'`)
	b.runActions(chromedp.Reload())
	b.waitForText("#committees", "eur-settlement", "disabled", "2 shared lineage, 2 revoked, 1 quarantined")
	b.waitForCount("#committees tbody tr", 1)

	b.clickElement("#committees a")
	b.waitForVertex("eur-settlement · epoch 4")
	b.saveScreenshot("committee")
	b.clickVertex("image/signer-2026")
	b.waitForText("#heading", "image/signer-2026", "Descendant signers3")
	b.saveScreenshot("ancestor")

	b.openRoute("evidence", func() { b.waitForText("#proofs", "bank-07/approver", "quarantined", "eur-settlement") })
	b.waitForText("#revocations", "bank-04/approver", "through hsm/stolen")
	b.saveScreenshot("evidence")

	b.openRoute("lineage", func() { b.waitForText("#lineage", "of 32,020 IDs") })
	b.saveScreenshot("lineage")
	b.openRoute("signer?id=site-7/signer-3", func() { b.waitForVertex("site-7/image-0") })
	b.saveScreenshot("signer")
	b.openRoute("signer?id=site-7/image-0", func() { b.waitForText(".graph-footer", "1–12 of 100 signers") })
	b.waitUntil(graphExpression + `.edges('[label="via 28 more"]').length > 0`)
	b.runActions(chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		_, err := chromedp.Call(ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: "dark"}}})
		return err
	}))
	b.clickElement(".graph-footer button:last-child")
	b.waitForText(".graph-footer", "13–24 of 100 signers")
	b.saveScreenshot("deep-ancestor-dark")
}

func TestBrowserKeepsNamesAsTextAndReportsStaleData(t *testing.T) {
	const markup = `<img src=x onerror=alert(1)><b>name</b>`
	server := startServer(t, newView(t))
	survey := newSurvey(time.Now(), 0)
	survey.Mesh, survey.Status.Groups, survey.Status.Notes = markup, survey.Status.Groups[17:18], []string{markup}
	survey.Status.Groups[0].Nodes[0].Site, survey.Status.Groups[0].Nodes[0].Error = markup, markup
	server.source.survey = survey
	server.pollMesh(t.Context())
	b := startBrowser(t, server.url)
	requireText := func(selectors ...string) {
		t.Helper()
		for _, selector := range selectors {
			b.waitForText(selector, markup)
		}
		require.Equal(t, "count of elements from markup", evaluateScript[int](b, `document.querySelectorAll('b, img[src=x]').length`), 0)
	}
	b.clickElement("#map button")
	requireText("#mesh-name", "#map", "#problems", "#group", "#notes")
	b.openRoute("signer?id="+markup, func() { requireText("#heading") })

	b.openRoute("signer?id=__proto__", func() { b.waitForText("#heading", "neither a registered lineage ID") })
	server.source.view = newView(t, &registry.Update{Lineage: []registry.Declaration{
		{ID: "__proto__", Parents: []string{"javascript:constructor"}},
		{ID: "javascript:constructor", Parents: []string{"__proto__"}, PublicKey: registrytest.DeriveFakeKey("cycle")},
	}})
	server.pollRegistry(t.Context())
	b.waitForVertex("javascript:constructor")
	b.saveScreenshot("cycle")

	server.source.registryErr = errors.New(markup)
	server.pollRegistry(t.Context())
	b.waitForText("#banners", "Stale data. Committees, evidence and lineage are as of")
	requireText("#banners")
	b.openRoute("committees", func() { b.waitForText("#committees", "eur-settlement") })
	server.stop()
	b.waitForText("#banners", "The console does not answer")
	b.waitForText("#committees", "eur-settlement")
	b.saveScreenshot("stale")
}
