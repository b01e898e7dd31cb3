// The header row of a table that sorts by the column that was clicked last.

import { createButton, createHeaderRow } from "./dom.js";

const COLLATOR = new Intl.Collator("en", { numeric: true });

/**
 * Rows sort by descending key, which puts those that need attention first, and then by name. A second click on a column
 * reverses that.
 * @template {{name: string}} Row
 */
export class SortingHeader {
  #columns;
  #columnIndex;
  #isReversed = false;
  #cells;

  /**
   * @param {Element} head
   * @param {{title: string, getKey: (row: Row) => number}[]} columns The first has the name, and a constant key.
   * @param {number} columnIndex
   * @param {() => void} handleChange
   * @param {Node[]} otherTitles Of further columns, which do not sort.
   */
  constructor(head, columns, columnIndex, handleChange, otherTitles = []) {
    this.#columns = columns;
    this.#columnIndex = columnIndex;
    const buttons = columns.map(({ title }, index) =>
      createButton(title, "Sort by this column", () => {
        this.#isReversed = index === this.#columnIndex && !this.#isReversed;
        this.#columnIndex = index;
        this.#markColumn();
        handleChange();
      }),
    );
    head.replaceChildren(createHeaderRow([...buttons, ...otherTitles]));
    this.#cells = head.querySelectorAll("th");
    this.#markColumn();
  }

  /** @param {Row[]} rows */
  sortRows(rows) {
    const { getKey } = this.#columns[this.#columnIndex];
    const sorted = rows.toSorted((a, b) => getKey(b) - getKey(a) || COLLATOR.compare(a.name, b.name));
    return this.#isReversed ? sorted.reverse() : sorted;
  }

  #markColumn() {
    const order = (this.#columnIndex === 0) === this.#isReversed ? "descending" : "ascending";
    this.#cells.forEach((cell, index) => (cell.ariaSort = index === this.#columnIndex ? order : null));
  }
}
