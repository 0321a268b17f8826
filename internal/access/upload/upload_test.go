package upload

import "testing"

func FuzzPermit(f *testing.F) {
	f.Add(Permit{Expires: 5}.Encode())
	f.Fuzz(func(t *testing.T, header string) {
		if p, err := DecodePermit(header); err == nil {
			if again, err := DecodePermit(p.Encode()); err != nil || again != p {
				t.Fatalf("%+v came back as %+v: %v", p, again, err)
			}
		}
	})
}
