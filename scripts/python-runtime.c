// The linker puts these functions in place of wasi-libc's, where those would give a Python script another answer than Linux does.

#include <ctype.h>
#include <locale.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
#include <wchar.h>
#include <wctype.h>

// WASI has no permissions or blocks. A mode of 0 would go into every archive that a script makes.
static int with_mode(int failed, struct stat *s) {
	if (failed) return failed;
	s->st_mode |= S_ISDIR(s->st_mode) ? 0755 : 0644;
	s->st_blksize = 4096;
	s->st_blocks = (s->st_size + 4095) / 4096 * 8;
	return 0;
}

int __real_stat(const char *, struct stat *), __real_lstat(const char *, struct stat *);
int __real_fstat(int, struct stat *), __real_fstatat(int, const char *, struct stat *, int);
int __wrap_stat(const char *path, struct stat *s) { return with_mode(__real_stat(path, s), s); }
int __wrap_lstat(const char *path, struct stat *s) { return with_mode(__real_lstat(path, s), s); }
int __wrap_fstat(int fd, struct stat *s) { return with_mode(__real_fstat(fd, s), s); }
int __wrap_fstatat(int fd, const char *path, struct stat *s, int flags) { return with_mode(__real_fstatat(fd, path, s, flags), s); }

// With no times, as in Path.touch, wasi-libc reads them from address 0. They should be the present.
static const struct timespec *or_now(const struct timespec *times) {
	static struct timespec now[2];
	if (times) return times;
	clock_gettime(CLOCK_REALTIME, now);
	now[1] = now[0];
	return now;
}

int __real_utimensat(int, const char *, const struct timespec *, int), __real_futimens(int, const struct timespec *);
int __wrap_utimensat(int fd, const char *path, const struct timespec *times, int flags) { return __real_utimensat(fd, path, or_now(times), flags); }
int __wrap_futimens(int fd, const struct timespec *times) { return __real_futimens(fd, or_now(times)); }

// wasi-libc accepts any locale, and goes on with C's numbers and names of months.
char *__real_setlocale(int, const char *);
char *__wrap_setlocale(int category, const char *name) {
	int is_c = !name || !*name || !strcmp(name, "POSIX") || (name[0] == 'C' && strchr(".;", name[1]));
	return is_c ? __real_setlocale(category, name) : NULL;
}

// wasi-libc keeps "." and ".." in the working folder's name. A job has no links, so they can be taken out as text.
char *__real_getcwd(char *, size_t);
char *__wrap_getcwd(char *buffer, size_t size) {
	char *path = __real_getcwd(buffer, size), *end = path;
	if (!path) return NULL;
	for (const char *name = path; *(name += strspn(name, "/"));) {
		size_t length = strcspn(name, "/");
		if (length == 2 && name[0] == '.' && name[1] == '.') {
			while (end > path && *--end != '/') {}
		} else if (length != 1 || name[0] != '.') {
			*end++ = '/';
			end = (char *)memmove(end, name, length) + length;
		}
		name += length;
	}
	strcpy(end, end == path ? "/" : "");
	return path;
}

// A field is one directive of strftime, such as %-5d.
struct field {
	char pad, modifier, letter; // pad is one of "_-0", or 0
	int upper, other_case, width;
};

enum { TEXT_BYTES = 64 };

// number writes a numeric field with no padding, and sets the padding that it gets. It returns 0 for any other field.
static int number(char *text, struct field *f, const struct tm *t) {
	static const char letters[] = "CdegGHIjklmMsSuUVwWyY";
	static const char digits[] = "122212232222121221221";
	const char *known = strchr(letters, f->letter);
	if (!known) return 0;
	strftime(text, TEXT_BYTES, (char[]){'%', f->letter == 'k' ? 'H' : f->letter == 'l' ? 'I' : f->letter, 0}, t);
	sprintf(text, "%lld", atoll(text));
	int least = digits[known - letters] - '0';
	if (f->pad != '-' && f->width < least) f->width = least;
	if (!f->pad) f->pad = strchr("ekls", f->letter) ? '_' : '0';
	return 1;
}

// expand writes a field with no padding, as glibc does in the C locale. It returns 0 for one that glibc does not know.
static int expand(char *text, struct field *f, const struct tm *t) {
	const char *allowed = f->modifier == 'E' ? "cCnpPrRstTuxXyYzZ%" : f->modifier == 'O' ? "bBCdegGhHIjklmMnpPrRsStTuUVwWyzZ%" : "aAbBcCdDeFgGhHIjklmMnpPrRsStTuUVwWxXyYzZ%";
	if (!f->letter || !strchr(allowed, f->letter)) return 0;
	if (number(text, f, t)) return 1;
	switch (f->letter) {
	case 'F': sprintf(text, "%d-%02d-%02d", t->tm_year + 1900, t->tm_mon + 1, t->tm_mday); break;
	case 'c': sprintf(text + strftime(text, TEXT_BYTES, "%a %b %e %T ", t), "%d", t->tm_year + 1900); break;
	case 'Z': snprintf(text, TEXT_BYTES, "%s", t->__tm_zone && *t->__tm_zone ? t->__tm_zone : t->tm_isdst < 0 ? "" : "UTC"); break;
	default: strftime(text, TEXT_BYTES, (char[]){'%', f->letter == 'P' ? 'p' : f->letter, 0}, t);
	}
	int lower = f->letter == 'P' || (f->other_case && strchr("pZ", f->letter));
	int upper = f->upper || (f->other_case && strchr("aAbBh", f->letter));
	for (char *c = text; *c; c++) *c = lower ? tolower(*c) : upper ? toupper(*c) : *c;
	return 1;
}

// wasi-libc gives up on a whole format that has one of glibc's extensions, such as %k, and Python takes that for an empty result.
size_t __wrap_wcsftime(wchar_t *out, size_t room, const wchar_t *format, const struct tm *t) {
	size_t n = 0;
#define PUT(c) do { if (n + 1 >= room) return 0; out[n++] = (c); } while (0)
	while (*format) {
		const wchar_t *start = format++;
		struct field f = {0};
		char text[TEXT_BYTES] = "";
		if (*start == '%') {
			for (; *format && wcschr(L"_-0^#", *format); format++) {
				if (*format == '^') f.upper = 1;
				else if (*format == '#') f.other_case = 1;
				else f.pad = *format;
			}
			for (; *format >= '0' && *format <= '9'; format++) f.width = f.width > 1 << 20 ? f.width : 10 * f.width + *format - '0';
			if (*format == 'E' || *format == 'O') f.modifier = *format++;
			if (*format < 128) f.letter = *format;
			if (*format) format++;
		}
		int known = expand(text, &f, t);
		const char *rest = text;
		int fill = f.width - (int)(known ? strlen(text) : format - start);
		if (f.pad == '0' && f.letter != 's' && *rest == '-') PUT(*rest++);
		for (; fill > 0; fill--) PUT(f.pad == '0' ? '0' : ' ');
		while (*rest) PUT(*rest++);
		for (; !known && start < format; start++) PUT(f.upper ? towupper(*start) : *start);
	}
	out[n] = 0;
	return n;
}
