package job

import _ "embed"

//go:generate wat2wasm wordcount.wat -o wordcount.wasm

// WordCount is a small example module. It prints the lines, words and bytes of
// its input, as in "2 5 23\n". Its source is wordcount.wat.
//
//go:embed wordcount.wasm
var WordCount []byte
