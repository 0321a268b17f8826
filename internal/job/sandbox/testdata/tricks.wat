;; Misbehaves in the way that the first byte of its input picks.
(module
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
  (memory (export "memory") 1)
  (global $end (mut i32) (i32.const 64))
  (table 2 funcref)
  (elem (i32.const 0) $deep $wide)

  (func $flush
    (i32.store (i32.const 0) (i32.const 64))
    (i32.store (i32.const 4) (i32.sub (global.get $end) (i32.const 64)))
    (drop (call $fd_write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8))))
  (func $put (param i64)
    (i64.store (global.get $end) (local.get 0))
    (global.set $end (i32.add (global.get $end) (i32.const 8))))
  (func $put64 (param f64) (call $put (i64.reinterpret_f64 (local.get 0))))
  (func $put32 (param f32) (call $put (i64.extend_i32_u (i32.reinterpret_f32 (local.get 0)))))

  (func $deep (param i32) (call $deep (local.get 0)) (call $deep (local.get 0)))
  ;; Makes 2^n calls with no loop.
  (func $wide (param i32)
    (if (local.get 0) (then
      (call $wide (i32.sub (local.get 0) (i32.const 1)))
      (call $wide (i32.sub (local.get 0) (i32.const 1))))))

  ;; Puts 14 doubles and 14 singles that are NaN, then 1.5 of each kind.
  (func $nans (param $zero f64) (param $odd f64) (param $z f32) (param $o f32)
    (call $put64 (f64.div (local.get $zero) (local.get $zero)))
    (call $put64 (f64.sqrt (f64.sub (local.get $zero) (f64.const 1))))
    (call $put64 (f64.mul (local.get $zero) (f64.const inf)))
    (call $put64 (f64.add (local.get $odd) (f64.const nan:0x77)))
    (call $put64 (f64.sub (local.get $odd) (local.get $zero)))
    (call $put64 (f64.mul (local.get $odd) (local.get $zero)))
    (call $put64 (f64.min (local.get $odd) (local.get $zero)))
    (call $put64 (f64.max (local.get $zero) (local.get $odd)))
    (call $put64 (f64.ceil (local.get $odd)))
    (call $put64 (f64.floor (local.get $odd)))
    (call $put64 (f64.trunc (local.get $odd)))
    (call $put64 (f64.nearest (local.get $odd)))
    (call $put64 (f64.sqrt (local.get $odd)))
    (call $put64 (f64.promote_f32 (local.get $o)))
    (call $put32 (f32.div (local.get $z) (local.get $z)))
    (call $put32 (f32.sqrt (f32.sub (local.get $z) (f32.const 1))))
    (call $put32 (f32.mul (local.get $z) (f32.const inf)))
    (call $put32 (f32.add (local.get $o) (f32.const nan:0x77)))
    (call $put32 (f32.sub (local.get $o) (local.get $z)))
    (call $put32 (f32.mul (local.get $o) (local.get $z)))
    (call $put32 (f32.min (local.get $o) (local.get $z)))
    (call $put32 (f32.max (local.get $z) (local.get $o)))
    (call $put32 (f32.ceil (local.get $o)))
    (call $put32 (f32.floor (local.get $o)))
    (call $put32 (f32.trunc (local.get $o)))
    (call $put32 (f32.nearest (local.get $o)))
    (call $put32 (f32.sqrt (local.get $o)))
    (call $put32 (f32.demote_f64 (local.get $odd)))
    (call $put64 (f64.add (local.get $zero) (f64.const 1.5)))
    (call $put32 (f32.add (local.get $z) (f32.const 1.5))))

  (func (export "_start") (local $c i32)
    (i32.store (i32.const 0) (i32.const 16))
    (i32.store (i32.const 4) (i32.const 1))
    (drop (call $fd_read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8)))
    (local.set $c (i32.load8_u (i32.const 16)))
    (if (i32.eq (local.get $c) (i32.const 0x6e)) ;; n
      (then (call $nans (f64.const 0) (f64.const -nan:0x12345) (f32.const 0) (f32.const -nan:0x1234))))
    (if (i32.eq (local.get $c) (i32.const 0x6c)) (then (loop $again (br $again)))) ;; l
    (if (i32.eq (local.get $c) (i32.const 0x77)) (then (call_indirect (param i32) (i32.const 60) (i32.const 1)))) ;; w
    (if (i32.eq (local.get $c) (i32.const 0x64)) (then (call $deep (i32.const 0)))) ;; d
    (if (i32.eq (local.get $c) (i32.const 0x65)) (then (call $exit (i32.const 7)))) ;; e
    (if (i32.eq (local.get $c) (i32.const 0x74)) ;; t
      (then (call $put (i64.const 1)) (call $flush) (drop (i32.load (i32.const 65536)))))
    (if (i32.eq (local.get $c) (i32.const 0x6f)) ;; o
      (then (global.set $end (i32.const 65536)) (loop $again (call $flush) (br $again))))
    (if (i32.eq (local.get $c) (i32.const 0x6d)) ;; m
      (then (loop $again (br_if $again (i32.ne (memory.grow (i32.const 64)) (i32.const -1))))
        (loop $again (br_if $again (i32.ne (memory.grow (i32.const 1)) (i32.const -1))))
        (call $put (i64.extend_i32_u (memory.size)))))
    (call $flush)))
