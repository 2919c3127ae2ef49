package status

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"

	"github.com/klauspost/compress/gzhttp"
)

//go:embed page
var page embed.FS

// pageRows is the length of each of the page's lists.
const pageRows = 12

// Handler serves the page at /, and what it shows at /status.json and /top.json. It checks no login.
func (g *Gatherer) Handler(viewer Viewer) http.Handler {
	files, _ := fs.Sub(page, "page")
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /status.json", func(w http.ResponseWriter, r *http.Request) {
		sendJSON(w, g.Gather(r.Context()).For(viewer))
	})
	mux.HandleFunc("GET /top.json", func(w http.ResponseWriter, r *http.Request) {
		sendJSON(w, g.Top(r.Context(), r.FormValue("database"), pageRows).For(viewer))
	})
	return gzhttp.GzipHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Tenants choose the names that it shows, so nothing but its own files may run.
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	}))
}

func sendJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(value)
}
