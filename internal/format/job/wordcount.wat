;; Counts the lines, words and bytes of standard input. Words are separated by
;; ASCII white space.
;;
;; Memory: 0 an iovec, 8 a byte count, 16 to 128 the output, 65536 on the input.
(module
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (memory (export "memory") 2)

  ;; Reads the next 64 KiB, and returns how many bytes came.
  (func $fill (result i32)
    (i32.store (i32.const 0) (i32.const 65536))
    (i32.store (i32.const 4) (i32.const 65536))
    (if (call $fd_read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8))
      (then unreachable))
    (i32.load (i32.const 8)))

  ;; Writes n in decimal and then the byte $after, ending at $at. Returns the start.
  (func $prepend (param $at i32) (param $n i64) (param $after i32) (result i32)
    (i32.store8 (local.tee $at (i32.sub (local.get $at) (i32.const 1))) (local.get $after))
    (loop $digit
      (i64.store8 (local.tee $at (i32.sub (local.get $at) (i32.const 1)))
        (i64.add (i64.rem_u (local.get $n) (i64.const 10)) (i64.const 48)))
      (br_if $digit (i64.ne (local.tee $n (i64.div_u (local.get $n) (i64.const 10))) (i64.const 0))))
    (local.get $at))

  (func (export "_start")
    (local $lines i64) (local $words i64) (local $bytes i64)
    (local $n i32) (local $i i32) (local $c i32) (local $in i32) (local $was i32) (local $at i32)
    (block $done
      (loop $block
        (br_if $done (i32.eqz (local.tee $n (call $fill))))
        (local.set $bytes (i64.add (local.get $bytes) (i64.extend_i32_u (local.get $n))))
        (local.set $i (i32.const 0))
        (loop $byte
          (local.set $c (i32.load8_u offset=65536 (local.get $i)))
          (local.set $lines (i64.add (local.get $lines) (i64.extend_i32_u (i32.eq (local.get $c) (i32.const 10)))))
          ;; In a word: neither a space nor one of the bytes 9 to 13.
          (local.set $in (i32.and (i32.ne (local.get $c) (i32.const 32))
            (i32.gt_u (i32.sub (local.get $c) (i32.const 9)) (i32.const 4))))
          (local.set $words (i64.add (local.get $words) (i64.extend_i32_u (i32.gt_u (local.get $in) (local.get $was)))))
          (local.set $was (local.get $in))
          (br_if $byte (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (local.get $n))))
        (br $block)))
    (local.set $at (call $prepend (i32.const 128) (local.get $bytes) (i32.const 10)))
    (local.set $at (call $prepend (local.get $at) (local.get $words) (i32.const 32)))
    (local.set $at (call $prepend (local.get $at) (local.get $lines) (i32.const 32)))
    (i32.store (i32.const 0) (local.get $at))
    (i32.store (i32.const 4) (i32.sub (i32.const 128) (local.get $at)))
    (drop (call $fd_write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8)))))
