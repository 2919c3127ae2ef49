// Added to the status page by status_test.go, to do what a person would once it has drawn itself.
setTimeout(() => {
  document.body.dataset.rowsUnfiltered = document.querySelectorAll("#databases tbody tr").length;
  const filter = document.getElementById("filter");
  filter.value = "SHOP";
  filter.dispatchEvent(new Event("input"));
  document.body.dataset.rowsFiltered = document.querySelectorAll("#databases tbody tr").length;

  const statements = () => [...document.querySelectorAll("#statements code")].map((code) => code.textContent.slice(0, 30)).join(";");
  document.body.dataset.lately = statements().match(/insert into shop.sales[^;]*/)?.[0] ?? "";
  document.getElementById("since-start").click();
  document.body.dataset.sinceStart = statements();
  document.getElementById("recent").click();

  const bar = document.querySelector(".bar"), box = bar?.getBoundingClientRect(); // there is none while the store is out
  bar?.dispatchEvent(new MouseEvent("click", { clientX: box.right - 2, clientY: box.top + 2 }));
  filter.value = "";
  filter.dispatchEvent(new Event("input"));
}, 3000);
