package gateway

import (
	"bytes"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"testing"
)

func FuzzAnyTokenGivesTheRestOfItsListingOrAnError(f *testing.F) {
	source := newSource()
	for _, path := range []string{"a/x1", "b/w", "b/x1", "b/x2", "b/y", "c/x1"} {
		source.publish(path, nil)
	}
	s3, whole := newGateway(source, 0).S3(), []string{"x1", "x2"}
	for _, seed := range []string{"", "1:b/x1", "1:a/", "99:b/x", "-1:b/x"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, token := range []string{text, base64.RawURLEncoding.EncodeToString([]byte(text))} {
			got := httptest.NewRecorder()
			s3.ServeHTTP(got, httptest.NewRequest(http.MethodGet, "http://localhost/b?list-type=2&prefix=x&continuation-token="+url.QueryEscape(token), nil))
			var list parsedList
			must(0, xml.Unmarshal(got.Body.Bytes(), &list))
			refused := token != "" && (got.Code == http.StatusBadRequest || got.Code == http.StatusServiceUnavailable)
			rest := got.Code == http.StatusOK && slices.Equal(list.Keys, whole[max(0, len(whole)-len(list.Keys)):])
			if !refused && !rest {
				t.Fatalf("%q gave %d: %s", token, got.Code, got.Body)
			}
		}
	})
}

func FuzzAnyListingQueryGetsXML(f *testing.F) {
	source := newSource()
	source.publish("b/x/1", nil)
	source.publish("b/y", nil)
	s3 := newGateway(source, 0).S3()
	f.Add("list-type=2&prefix=x&delimiter=/&max-keys=1&start-after=x&encoding-type=url")
	forbidden := regexp.MustCompile(`&#x1?[[:xdigit:]];|[\x{FFFE}\x{FFFF}]`)
	f.Add("marker=%c3%a9%26%3c&prefix=%ef%bf%be")
	f.Add("marker=%00%ff&prefix=%ef%bf%be&delimiter=%01&encoding-type=url")
	f.Add("marker=%00")
	f.Add("marker=%ff&max-keys=99999999999999999999")
	f.Fuzz(func(t *testing.T, query string) {
		got, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://localhost/b", nil)
		request.URL.RawQuery = query
		s3.ServeHTTP(got, request)
		body := got.Body.Bytes()
		if request.URL.Query().Get("encoding-type") != "url" { // exactText then keeps characters that XML forbids
			body = forbidden.ReplaceAll(bytes.ToValidUTF8(body, []byte("?")), []byte("?"))
		}
		var list parsedList
		if err := xml.Unmarshal(body, &list); err != nil || len(list.Keys) > 2 || got.Code == http.StatusInternalServerError {
			t.Fatalf("%q gave %d: %s", query, got.Code, got.Body)
		}
	})
}
