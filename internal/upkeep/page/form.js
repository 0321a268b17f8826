// The page reloads itself to stay current. This keeps what was typed and not yet sent, and which field has the cursor.
const form = document.querySelector("form");
const key = `typed ${location.search}`;
if (form) {
  const { values = {}, focused } = JSON.parse(sessionStorage.getItem(key) ?? "{}");
  for (const [name, value] of Object.entries(values)) form.elements[name].value = value;
  if (focused) form.elements[focused].focus({ preventScroll: true });

  const keep = () => {
    const values = Object.fromEntries(new FormData(form));
    sessionStorage.setItem(key, JSON.stringify({ values, focused: document.activeElement.name }));
  };
  addEventListener("pagehide", keep);
  form.addEventListener("submit", () => {
    removeEventListener("pagehide", keep);
    sessionStorage.clear();
  });
}
